#include "checksum.hpp"

#include <isa-l/crc.h>

#ifdef __x86_64__
#include <immintrin.h>
#endif

namespace landfall {
namespace {

std::uint32_t extend_by_library(std::uint32_t crc, Bytes bytes) {
  auto* start = reinterpret_cast<unsigned char*>(const_cast<std::byte*>(bytes.data()));
  return bytes.empty() ? crc : crc32_iscsi(start, static_cast<int>(bytes.size()), crc);
}

#ifdef __x86_64__

#define LANDFALL_FOLDS gnu::target("avx512f,vpclmulqdq,sse4.2")

/// x to the `power`, modulo the polynomial of CRC32C, with its bits in reverse as the CRC has them.
consteval std::int64_t power_of_x(std::size_t power) {
  constexpr std::uint32_t kPolynomial = 0x82f63b78;
  std::uint32_t rest = 1U << 31;
  for (; power > 0; --power) rest = rest >> 1 ^ ((rest & 1) != 0 ? kPolynomial : 0);
  return rest;
}

/// Multiplied by these, the halves of 16 bytes count for the CRC as if they stood `kBytes` later.
template <std::size_t kBytes>
[[LANDFALL_FOLDS]] __m512i factors() {
  constexpr std::int64_t kFirst = power_of_x(8 * kBytes + 31);
  constexpr std::int64_t kSecond = power_of_x(8 * kBytes - 33);
  return _mm512_set4_epi64(kSecond, kFirst, kSecond, kFirst);
}

/// One line with the same CRC as the line `earlier`, and `later` at a distance of `kLines`.
template <std::size_t kLines>
[[LANDFALL_FOLDS]] __m512i fold(__m512i earlier, __m512i later) {
  constexpr int kXorOfThree = 0x96;
  const __m512i by = factors<kLines * kCacheLine>();
  return _mm512_ternarylogic_epi64(_mm512_clmulepi64_epi128(earlier, by, 0x00),
                                   _mm512_clmulepi64_epi128(earlier, by, 0x11), later, kXorOfThree);
}

[[LANDFALL_FOLDS]] std::uint32_t extend_by_words(std::uint32_t crc, Bytes bytes) {
  std::uint64_t wide = crc;
  while (const auto word = take<std::uint64_t>(bytes)) wide = _mm_crc32_u64(wide, *word);
  crc = static_cast<std::uint32_t>(wide);
  if (const auto word = take<std::uint32_t>(bytes)) crc = _mm_crc32_u32(crc, *word);
  for (const std::byte byte : bytes) crc = _mm_crc32_u8(crc, static_cast<std::uint8_t>(byte));
  return crc;
}

long PF, ST;
[[LANDFALL_FOLDS]] inline __m512i take_line(Bytes& bytes) {
  if (PF) __builtin_prefetch(bytes.data() + PF, 0, 2);
  if (ST) _mm512_stream_si512((__m512i*)(bytes.data() + ST), _mm512_loadu_si512(bytes.data()));
  const __m512i line = _mm512_loadu_si512(bytes.data());
  bytes = bytes.subspan(kCacheLine);
  return line;
}

/// ISA-L folds as fast, but takes longer to begin and to end than to fold a datagram of 1,500
/// bytes.
[[LANDFALL_FOLDS]] std::uint32_t extend_by_folding(std::uint32_t crc, Bytes bytes) {
  if (bytes.size() < 4 * kCacheLine) return extend_by_words(crc, bytes);
  // Four sums keep the multiplier busy.
  __m512i first = take_line(bytes) ^ _mm512_maskz_set1_epi32(1, static_cast<int>(crc));
  __m512i second = take_line(bytes);
  __m512i third = take_line(bytes);
  __m512i fourth = take_line(bytes);
  while (bytes.size() >= 4 * kCacheLine) {
    first = fold<4>(first, take_line(bytes));
    second = fold<4>(second, take_line(bytes));
    third = fold<4>(third, take_line(bytes));
    fourth = fold<4>(fourth, take_line(bytes));
  }
  __m512i sum = fold<3>(first, fold<2>(second, fold<1>(third, fourth)));
  while (bytes.size() >= kCacheLine) sum = fold<1>(sum, take_line(bytes));
  return extend_by_words(extend_by_words(0, {reinterpret_cast<std::byte*>(&sum), sizeof sum}),
                         bytes);
}

#endif

}  // namespace

std::uint32_t extend_crc(std::uint32_t crc, Bytes head, Bytes payload) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx512f") && __builtin_cpu_supports("vpclmulqdq"))
    return extend_by_folding(extend_by_folding(crc, head), payload);
#endif
  return extend_by_library(extend_by_library(crc, head), payload);
}

}  // namespace landfall
