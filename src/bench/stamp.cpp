#include "bench/stamp.hpp"

#include <cstring>

namespace landfall::bench {
namespace {

constexpr std::size_t kWord = sizeof(std::uint64_t);

}  // namespace

void stamp(std::span<std::byte> block, std::uint64_t key) {
  const std::size_t words = block.size() / kWord;
  std::byte* bytes = block.data();
  for (std::size_t i = 0; i < words; ++i, ++key) std::memcpy(bytes + i * kWord, &key, kWord);
  if (const std::size_t rest = block.size() % kWord) std::memcpy(bytes + words * kWord, &key, rest);
}

bool is_stamped(std::span<const std::byte> block, std::uint64_t key) {
  const std::size_t words = block.size() / kWord;
  std::uint64_t wrong_bits = 0;  // No early exit, so that the loop vectorises.
  for (std::size_t i = 0; i < words; ++i, ++key) {
    std::uint64_t word = 0;
    std::memcpy(&word, block.data() + i * kWord, kWord);
    wrong_bits |= word ^ key;
  }
  const std::size_t rest = block.size() % kWord;
  return wrong_bits == 0 && (rest == 0 || std::memcmp(&block[words * kWord], &key, rest) == 0);
}

}  // namespace landfall::bench
