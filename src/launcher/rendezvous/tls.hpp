#pragma once

#include <asio/ssl/context.hpp>

#include "launcher/rendezvous/key_exchange.hpp"

namespace landfall {

/// TLS 1.3 in which the only credential, for both sides, is a key that they share.
asio::ssl::context make_tls_context();
/// Before the handshake. The key must last as long as that does.
void set_tls_key(SSL* connection, ConnectionKey& key);

/// Whether a caller's handshake failed because the listener has another token.
bool means_wrong_token(const std::error_code& error);

}  // namespace landfall
