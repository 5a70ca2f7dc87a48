#include "launcher/rendezvous/secure_channel.hpp"

#include <endian.h>
#include <sodium.h>

#include <cstring>
#include <utility>

#include "bootstrap/fields.hpp"
#include "landfall/error.hpp"

namespace landfall {
namespace {

constexpr std::string_view kGreeting = "landfall rendezvous 1\n";
/// What a stranger can make the other side hold.
constexpr std::size_t kLargestFirstFrame = std::size_t{64} << 10;
constexpr std::size_t kLargestFrame = std::size_t{1} << 30;

const unsigned char* bytes_of(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

unsigned char* writable(std::string& text) { return reinterpret_cast<unsigned char*>(text.data()); }

/// Each direction has its own key, so a frame's number is a nonce that never repeats.
std::array<unsigned char, crypto_secretbox_NONCEBYTES> nonce_of(std::uint64_t frame) {
  std::array<unsigned char, crypto_secretbox_NONCEBYTES> nonce{};
  frame = htole64(frame);
  std::memcpy(nonce.data(), &frame, sizeof frame);
  return nonce;
}

}  // namespace

SecureChannel::SecureChannel(Role role, std::string_view token) : role_(role) {
  if (::sodium_init() < 0) throw Error(Code::startup, "cannot initialize libsodium");
  ::crypto_generichash(token_hash_.data(), token_hash_.size(), bytes_of(token), token.size(),
                       nullptr, 0);
  ::crypto_kx_keypair(public_key_.data(), secret_key_.data());
  output_ = kGreeting;
  output_.append(public_key_.begin(), public_key_.end());
}

std::vector<std::string> SecureChannel::receive(std::string_view bytes) {
  std::vector<std::string> messages;
  if (fault_ != Fault::none) return messages;
  input_ += bytes;
  if (!greeted_) read_greeting();
  if (!greeted_) return messages;
  while (auto message = read_frame()) messages.push_back(std::move(*message));
  return messages;
}

void SecureChannel::read_greeting() {
  if (!kGreeting.starts_with(std::string_view(input_).substr(0, kGreeting.size()))) {
    fault_ = Fault::not_landfall;
    return;
  }
  if (input_.size() < kGreeting.size() + public_key_.size()) return;
  const auto agree =
      role_ == Role::host ? ::crypto_kx_server_session_keys : ::crypto_kx_client_session_keys;
  if (agree(receive_key_.data(), send_key_.data(), public_key_.data(), secret_key_.data(),
            bytes_of(input_) + kGreeting.size()) != 0) {
    fault_ = Fault::not_landfall;
    return;
  }
  for (Key* key : {&receive_key_, &send_key_}) {
    const Key agreed = *key;
    ::crypto_generichash(key->data(), key->size(), agreed.data(), agreed.size(), token_hash_.data(),
                         token_hash_.size());
  }
  input_.erase(0, kGreeting.size() + public_key_.size());
  greeted_ = true;
  for (const std::string& message : std::exchange(held_, {})) send(message);
}

std::optional<std::string> SecureChannel::read_frame() {
  if (input_.size() < kLengthBytes) return std::nullopt;
  const std::size_t length = read_length(input_);
  if (length < crypto_secretbox_MACBYTES ||
      length > (authenticated() ? kLargestFrame : kLargestFirstFrame)) {
    refuse_frame();
    return std::nullopt;
  }
  if (input_.size() - kLengthBytes < length) return std::nullopt;
  std::string message(length - crypto_secretbox_MACBYTES, '\0');
  if (::crypto_secretbox_open_easy(writable(message), bytes_of(input_) + kLengthBytes, length,
                                   nonce_of(received_).data(), receive_key_.data()) != 0) {
    refuse_frame();
    return std::nullopt;
  }
  ++received_;
  input_.erase(0, kLengthBytes + length);
  return message;
}

void SecureChannel::refuse_frame() {
  fault_ = authenticated() ? Fault::damaged : Fault::wrong_token;
  // An empty frame never opens, so the other side comes to the same conclusion.
  append_length(output_, 0);
}

void SecureChannel::send(std::string_view message) {
  if (!greeted_) {
    held_.emplace_back(message);
    return;
  }
  const std::size_t length = message.size() + crypto_secretbox_MACBYTES;
  append_length(output_, length);
  const std::size_t start = output_.size();
  output_.resize(start + length);
  ::crypto_secretbox_easy(writable(output_) + start, bytes_of(message), message.size(),
                          nonce_of(sent_++).data(), send_key_.data());
}

}  // namespace landfall
