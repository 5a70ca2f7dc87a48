#include "launcher/rendezvous/tls.hpp"

#include <openssl/err.h>

#include <algorithm>
#include <asio/ssl/error.hpp>
#include <span>

#include "landfall/error.hpp"

namespace landfall {
namespace {

constexpr std::string_view kIdentity = "landfall";

const int kKeySlot = SSL_get_ex_new_index(0, nullptr, nullptr, nullptr, nullptr);

unsigned copy_key(SSL* ssl, std::span<unsigned char> into) {
  const auto& key = *static_cast<const ConnectionKey*>(SSL_get_ex_data(ssl, kKeySlot));
  if (into.size() < key.size()) return 0;
  std::ranges::copy(key, into.begin());
  return key.size();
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

asio::ssl::context make_tls_context() {
  asio::ssl::context context(asio::ssl::context::tlsv13);
  SSL_CTX* const handle = context.native_handle();
  if (SSL_CTX_set_ciphersuites(handle, "TLS_AES_128_GCM_SHA256") != 1) {
    throw Error(Code::startup, "cannot set up TLS 1.3 with OpenSSL");
  }
  SSL_CTX_set_psk_client_callback(handle, offer_key);
  SSL_CTX_set_psk_server_callback(handle, find_key);
  SSL_CTX_set_num_tickets(handle, 0);
  return context;
}

void set_tls_key(SSL* connection, ConnectionKey& key) {
  if (SSL_set_ex_data(connection, kKeySlot, &key) != 1) throw std::bad_alloc();
}

bool means_wrong_token(const std::error_code& error) {
  const int reason = ERR_GET_REASON(error.value());
  // OpenSSL changed its alert for this case in 3.2.
  return error.category() == asio::error::get_ssl_category() &&
         (reason == SSL_R_SSLV3_ALERT_ILLEGAL_PARAMETER ||
          reason == SSL_R_TLSV1_ALERT_DECRYPT_ERROR);
}

}  // namespace landfall
