#pragma once

#include <array>
#include <asio/ssl/context.hpp>
#include <string_view>

namespace landfall {

/// TLS 1.3 in which the only credential, for both sides, is a key derived from the token.
class TokenTls {
 public:
  explicit TokenTls(std::string_view token);
  TokenTls(const TokenTls&) = delete;
  TokenTls& operator=(const TokenTls&) = delete;

  asio::ssl::context& context() { return context_; }

 private:
  std::array<unsigned char, 32> key_{};
  asio::ssl::context context_{asio::ssl::context::tlsv13};
};

/// Whether a caller's handshake failed because the listener has another token.
bool means_wrong_token(const std::error_code& error);

}  // namespace landfall
