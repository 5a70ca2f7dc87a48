#include "transport/udp/checksum.hpp"

#include <isa-l/crc.h>

#include <algorithm>
#include <array>

#include "base/vector_state.hpp"

#ifdef __x86_64__
#include <immintrin.h>
#endif

namespace landfall {
namespace {

std::uint32_t extend_anywhere(std::uint32_t crc, Bytes bytes) {
  auto* start = reinterpret_cast<unsigned char*>(const_cast<std::byte*>(bytes.data()));
  return bytes.empty() ? crc : crc32_iscsi(start, static_cast<int>(bytes.size()), crc);
}

#ifdef __x86_64__

// ISA-L cannot copy, and takes 20 ns to start. See journal/one-pass.md.

/// A source is mostly in no cache, and its loads would queue behind the stores.
constexpr std::size_t kReadAhead = 2 << 10;

/// Modulo the polynomial, with the bits in reverse as a CRC has them.
constexpr std::uint32_t power_of_x(int exponent) {
  std::uint32_t value = 1U << 31;
  for (; exponent > 0; --exponent) value = value >> 1 ^ ((value & 1) != 0 ? 0x82f63b78 : 0);
  return value;
}

/// `next`, plus what leaves the same remainder there as `sum` does `kLines` cache lines earlier.
template <int kLines>
[[gnu::target("avx512f,vpclmulqdq")]] __m512i fold(__m512i sum, __m512i next) {
  constexpr long kLow = power_of_x(512 * kLines + 31);
  constexpr long kHigh = power_of_x(512 * kLines - 33);
  const __m512i factors = _mm512_set4_epi64(kHigh, kLow, kHigh, kLow);
  return _mm512_clmulepi64_epi128(sum, factors, 0x00) ^
         _mm512_clmulepi64_epi128(sum, factors, 0x11) ^ next;
}

/// Reads bytes in order, and if it `kCopies`, stores each.
template <bool kCopies>
struct Cursor {
  std::byte* to;
  Bytes from;
  std::size_t at = 0;

  bool has(std::size_t bytes) const { return at + bytes <= from.size(); }
  template <class Word>
  Word word() {
    Word word = 0;
    std::memcpy(&word, &from[at], sizeof word);
    if constexpr (kCopies) std::memcpy(to + at, &word, sizeof word);
    at += sizeof word;
    return word;
  }
  [[gnu::target("avx512f")]] __m512i line() {
    const __m512i line = _mm512_loadu_si512(&from[at]);
    if constexpr (kCopies) {
      __builtin_prefetch(from.data() + at + kReadAhead);
      _mm512_storeu_si512(to + at, line);
    }
    at += sizeof line;
    return line;
  }
};

template <bool kCopies>
[[gnu::target("avx512f,vpclmulqdq")]] std::uint32_t extend_by_folding(std::uint32_t crc,
                                                                      std::byte* to, Bytes bytes) {
  Cursor<kCopies> cursor{to, bytes};
  std::uint64_t sum = crc;
  if (cursor.has(4 * kCacheLine)) {
    // Four sums, so that no multiplication waits for the one before.
    __m512i a = cursor.line() ^ _mm512_maskz_set1_epi32(1, static_cast<int>(crc));
    __m512i b = cursor.line();
    __m512i c = cursor.line();
    __m512i d = cursor.line();
    while (cursor.has(4 * kCacheLine)) {
      a = fold<4>(a, cursor.line());
      b = fold<4>(b, cursor.line());
      c = fold<4>(c, cursor.line());
      d = fold<4>(d, cursor.line());
    }
    a = fold<2>(fold<1>(a, b), fold<1>(c, d));
    while (cursor.has(kCacheLine)) a = fold<1>(a, cursor.line());
    std::array<std::uint64_t, 8> words;
    _mm512_storeu_si512(words.data(), a);
    sum = 0;
#pragma GCC unroll 8
    for (const std::uint64_t word : words) sum = _mm_crc32_u64(sum, word);
  }
  while (cursor.has(8)) sum = _mm_crc32_u64(sum, cursor.template word<std::uint64_t>());
  crc = static_cast<std::uint32_t>(sum);
  if (cursor.has(4)) crc = _mm_crc32_u32(crc, cursor.template word<std::uint32_t>());
  while (cursor.has(1)) crc = _mm_crc32_u8(crc, cursor.template word<std::uint8_t>());
  return crc;
}

#endif

}  // namespace

bool copies_in_passing() {
#ifdef __x86_64__
  return __builtin_cpu_supports("avx512f") && __builtin_cpu_supports("vpclmulqdq");
#else
  return false;
#endif
}

// Below -O2, GCC leaves the vector registers in use as ISA-L does.
std::uint32_t extend(std::uint32_t crc, Bytes bytes) {
  [[maybe_unused]] const VectorStateGuard guard;
#ifdef __x86_64__
  if (copies_in_passing()) return extend_by_folding<false>(crc, nullptr, bytes);
#endif
  return extend_anywhere(crc, bytes);
}

std::uint32_t copy_and_extend(std::uint32_t crc, std::byte* to, Bytes bytes) {
  [[maybe_unused]] const VectorStateGuard guard;
#ifdef __x86_64__
  if (copies_in_passing()) return extend_by_folding<true>(crc, to, bytes);
#endif
  std::ranges::copy(bytes, to);
  return extend_anywhere(crc, {to, bytes.size()});
}

}  // namespace landfall
