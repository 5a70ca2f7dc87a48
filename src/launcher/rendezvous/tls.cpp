#include "launcher/rendezvous/tls.hpp"

#include <openssl/err.h>
#include <openssl/evp.h>

#include <algorithm>
#include <asio/ssl/error.hpp>
#include <span>

#include "landfall/error.hpp"

namespace landfall {
namespace {

/// Launchers whose messages differ must differ in this too.
constexpr std::string_view kIdentity = "landfall rendezvous 2";
/// A recorded handshake allows guessing offline, so each guess should cost: 8 MiB and 20 ms.
constexpr std::uint64_t kScryptCost = 1 << 13;
constexpr std::uint64_t kScryptBlock = 8;
constexpr std::size_t kKeyBytes = 32;

const int kKeySlot = SSL_CTX_get_ex_new_index(0, nullptr, nullptr, nullptr, nullptr);

unsigned copy_key(SSL* ssl, std::span<unsigned char> into) {
  if (into.size() < kKeyBytes) return 0;
  const void* key = SSL_CTX_get_ex_data(SSL_get_SSL_CTX(ssl), kKeySlot);
  std::copy_n(static_cast<const unsigned char*>(key), kKeyBytes, into.begin());
  return kKeyBytes;
}

unsigned offer_key(SSL* ssl, const char* /*hint*/, char* identity, unsigned identity_room,
                   unsigned char* key, unsigned key_room) {
  identity[kIdentity.copy(identity, identity_room - 1)] = '\0';
  return copy_key(ssl, {key, key_room});
}

unsigned find_key(SSL* ssl, const char* identity, unsigned char* key, unsigned key_room) {
  return identity != nullptr && identity == kIdentity ? copy_key(ssl, {key, key_room}) : 0;
}

}  // namespace

TokenTls::TokenTls(std::string_view token) {
  static_assert(sizeof key_ == kKeyBytes);
  SSL_CTX* context = context_.native_handle();
  const auto* salt = reinterpret_cast<const unsigned char*>(kIdentity.data());
  if (EVP_PBE_scrypt(token.data(), token.size(), salt, kIdentity.size(), kScryptCost, kScryptBlock,
                     1, 0, key_.data(), key_.size()) != 1 ||
      SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") != 1 ||
      SSL_CTX_set_ex_data(context, kKeySlot, key_.data()) != 1) {
    throw Error(Code::startup, "cannot set up TLS 1.3 with OpenSSL");
  }
  SSL_CTX_set_psk_client_callback(context, offer_key);
  SSL_CTX_set_psk_server_callback(context, find_key);
  SSL_CTX_set_num_tickets(context, 0);
}

bool means_wrong_token(const std::error_code& error) {
  const int reason = ERR_GET_REASON(error.value());
  // OpenSSL changed its alert for this case in 3.2.
  return error.category() == asio::error::get_ssl_category() &&
         (reason == SSL_R_SSLV3_ALERT_ILLEGAL_PARAMETER ||
          reason == SSL_R_TLSV1_ALERT_DECRYPT_ERROR);
}

}  // namespace landfall
