#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>

namespace landfall {

using ConnectionKey = std::array<unsigned char, 32>;

/// A point of ristretto255 that only holders of the token know.
class TokenPoint {
 public:
  explicit TokenPoint(std::string_view token);

 private:
  friend class KeyExchange;

  std::array<unsigned char, 32> point_{};
};

/// One side of a Diffie-Hellman exchange whose generator is the TokenPoint, as in CPace. The sides
/// get one key if they have one token. Neither a recording nor a side that is an impostor allows a
/// second guess at it, which a key made of the token alone would.
class KeyExchange {
 public:
  static constexpr std::size_t kShareBytes = 32;

  explicit KeyExchange(const TokenPoint& generator);

  const std::string& share() const { return share_; }
  /// Nothing if `theirs` is no share. Both sides give the same `transcript`, with both shares.
  std::optional<ConnectionKey> key(std::string_view theirs, std::string_view transcript) const;

 private:
  std::array<unsigned char, 32> secret_{};
  std::string share_ = std::string(kShareBytes, '\0');
};

}  // namespace landfall
