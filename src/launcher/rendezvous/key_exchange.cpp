#include "launcher/rendezvous/key_exchange.hpp"

#include <openssl/evp.h>
#include <sodium.h>

#include "landfall/error.hpp"

namespace landfall {
namespace {

constexpr std::string_view kSalt = "landfall token";
/// Each guess at the token costs a caller 8 MiB and 20 ms.
constexpr std::uint64_t kScryptCost = 1 << 13;
constexpr std::uint64_t kScryptBlock = 8;

const unsigned char* octets(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

}  // namespace

TokenPoint::TokenPoint(std::string_view token) {
  std::array<unsigned char, crypto_core_ristretto255_HASHBYTES> hash{};
  if (sodium_init() < 0 ||
      EVP_PBE_scrypt(token.data(), token.size(), octets(kSalt), kSalt.size(), kScryptCost,
                     kScryptBlock, 1, 0, hash.data(), hash.size()) != 1) {
    throw Error(Code::startup, "cannot derive a key from the token");
  }
  crypto_core_ristretto255_from_hash(point_.data(), hash.data());
}

KeyExchange::KeyExchange(const TokenPoint& generator) {
  crypto_core_ristretto255_scalar_random(secret_.data());
  if (crypto_scalarmult_ristretto255(reinterpret_cast<unsigned char*>(share_.data()),
                                     secret_.data(), generator.point_.data()) != 0) {
    throw Error(Code::startup, "cannot derive a key from the token");
  }
}

std::optional<ConnectionKey> KeyExchange::key(std::string_view theirs,
                                              std::string_view transcript) const {
  std::array<unsigned char, crypto_core_ristretto255_BYTES> common{};
  if (theirs.size() != kShareBytes ||
      crypto_scalarmult_ristretto255(common.data(), secret_.data(), octets(theirs)) != 0) {
    return std::nullopt;
  }
  ConnectionKey key{};
  crypto_generichash(key.data(), key.size(), octets(transcript), transcript.size(), common.data(),
                     common.size());
  return key;
}

}  // namespace landfall
