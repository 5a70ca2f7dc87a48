#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace landfall {

/// Messages over a byte stream, readable and writable only by those who know the token.
///
/// Each side opens with a fresh X25519 key. The session keys hash the shared secret with the token,
/// so a recording cannot be replayed, nor used to test guesses. The guest speaks first: a stranger
/// who connects to the host receives nothing that depends on the token.
class SecureChannel {
 public:
  enum class Role { host, guest };
  enum class Fault { none, not_landfall, wrong_token, damaged };

  SecureChannel(Role role, std::string_view token);

  /// Returns the messages that `bytes` complete. After a fault there are no more.
  std::vector<std::string> receive(std::string_view bytes);
  /// A host may send only once it is authenticated().
  void send(std::string_view message);
  /// The bytes to transmit. The caller removes those that it has.
  std::string& output() { return output_; }

  Fault fault() const { return fault_; }
  /// Whether the other side has shown that it knows the token.
  bool authenticated() const { return received_ > 0; }

 private:
  using Key = std::array<unsigned char, 32>;

  void read_greeting();
  std::optional<std::string> read_frame();
  void refuse_frame();

  Role role_;
  Key token_hash_{};
  Key public_key_{};
  Key secret_key_{};
  Key receive_key_{};
  Key send_key_{};
  bool greeted_ = false;
  std::uint64_t received_ = 0;
  std::uint64_t sent_ = 0;
  Fault fault_ = Fault::none;
  std::string input_;
  std::string output_;
  std::vector<std::string> held_;  ///< Sent before there were keys.
};

}  // namespace landfall
