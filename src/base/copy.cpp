#include "base/copy.hpp"

#include <algorithm>
#include <atomic>

#include "base/extent.hpp"

#ifdef __x86_64__
#include <immintrin.h>
#endif

namespace landfall {
namespace {

template <class Word>
bool copy_if_word(std::byte* destination, Bytes source) {
  if (source.size() != sizeof(Word)) return false;
  const auto is_aligned = [](const std::byte* address) {
    return reinterpret_cast<std::uintptr_t>(address) % sizeof(Word) == 0;
  };
  Word word = 0;
  if (is_aligned(source.data())) {
    word = __atomic_load_n(reinterpret_cast<const Word*>(source.data()), __ATOMIC_ACQUIRE);
  } else {
    std::memcpy(&word, source.data(), sizeof(Word));
  }
  if (is_aligned(destination)) {
    __atomic_store_n(reinterpret_cast<Word*>(destination), word, __ATOMIC_RELEASE);
  } else {
    std::memcpy(destination, &word, sizeof(Word));
  }
  return true;
}

/// Being volatile, the store is neither repeated nor made part of a memcpy.
template <class Unit>
void store_once(std::byte*& destination, Bytes& source) {
  using Store [[gnu::may_alias]] = volatile Unit;
  Unit unit;
  std::memcpy(&unit, source.data(), sizeof unit);
  *reinterpret_cast<Store*>(destination) = unit;
  destination += sizeof unit;
  source = source.subspan(sizeof unit);
}

/// memcpy stores some bytes twice, which would undo a store of one who has seen them arrive.
void copy_once(std::byte* destination, Bytes source) {
  using Vector [[gnu::vector_size(16)]] = std::uint64_t;
  const auto takes = [&](std::size_t bytes) {
    return source.size() >= bytes && reinterpret_cast<std::uintptr_t>(destination) % bytes == 0;
  };
  while (!source.empty()) {
    if (takes(sizeof(Vector))) {
#pragma GCC unroll 4
      for (std::size_t left = source.size() / sizeof(Vector); left > 0; --left)
        store_once<Vector>(destination, source);
    } else if (takes(8)) {
      store_once<std::uint64_t>(destination, source);
    } else if (takes(4)) {
      store_once<std::uint32_t>(destination, source);
    } else if (takes(2)) {
      store_once<std::uint16_t>(destination, source);
    } else {
      store_once<std::uint8_t>(destination, source);
    }
  }
}

}  // namespace

void word_safe_copy(std::byte* destination, Bytes source) {
  if (copy_if_word<std::uint64_t>(destination, source)) return;
  if (copy_if_word<std::uint32_t>(destination, source)) return;
  if (copy_if_word<std::uint16_t>(destination, source)) return;
  if (!overlap(extent_of(Bytes(destination, source.size())), extent_of(source)))
    return copy_once(destination, source);
  std::memmove(destination, source.data(), source.size());
}

void copy_bytes(std::byte* destination, Bytes source, bool is_bulk) {
  if (is_bulk) {
    stream_copy(destination, source);
    finish_streaming();
  } else {
    std::memcpy(destination, source.data(), source.size());
  }
}

#ifdef __x86_64__

namespace {

void stream_quarter_lines(std::byte* to, const std::byte* from, std::size_t bytes) {
#pragma GCC unroll 4
  for (std::size_t at = 0; at < bytes; at += sizeof(__m128i)) {
    _mm_stream_si128(reinterpret_cast<__m128i*>(to + at),
                     _mm_loadu_si128(reinterpret_cast<const __m128i*>(from + at)));
  }
}

[[gnu::target("avx512f")]] void stream_lines(std::byte* to, const std::byte* from,
                                             std::size_t bytes) {
  for (std::size_t at = 0; at < bytes; at += sizeof(__m512i))
    _mm512_stream_si512(reinterpret_cast<__m512i*>(to + at), _mm512_loadu_si512(from + at));
}

[[gnu::target("avx512f")]] void copy_line(std::byte* to, const std::byte* from) {
  _mm512_storeu_si512(to, _mm512_loadu_si512(from));
}

/// Fetches the place of the pieces to come. `bytes` are a line at least.
[[gnu::target("avx512f,prfchw")]] void copy_and_look_ahead(std::byte* to, const std::byte* from,
                                                           std::size_t bytes) {
  constexpr std::size_t kAhead = 4 << 10;
  copy_line(to, from);
  for (std::size_t at = kCacheLine - reinterpret_cast<std::uintptr_t>(to) % kCacheLine;
       at + kCacheLine <= bytes; at += kCacheLine) {
    __builtin_prefetch(to + at + kAhead, 1);
    copy_line(to + at, from + at);
  }
  copy_line(to + bytes - kCacheLine, from + bytes - kCacheLine);
}

}  // namespace

void copy_piece(std::byte* destination, Bytes source, bool is_bulk) {
  // memcpy waits for each line of a piece this short. See journal/one-pass.md.
  const bool is_short = source.size() >= 1024 && source.size() <= 2048;
  if (is_bulk) {
    stream_copy(destination, source);
  } else if (is_short && __builtin_cpu_supports("avx512f")) {
    copy_and_look_ahead(destination, source.data(), source.size());
  } else {
    std::memcpy(destination, source.data(), source.size());
  }
}

void stream_copy(std::byte* destination, Bytes source) {
  const std::size_t to_line = -reinterpret_cast<std::uintptr_t>(destination) % kCacheLine;
  const std::size_t head = std::min(to_line, source.size());
  const std::size_t tail = head + (source.size() - head) / kCacheLine * kCacheLine;
  copy_once(destination, source.first(head));
  // The loader's own choice among versions would run before ThreadSanitizer starts, and crash.
  const auto stream = __builtin_cpu_supports("avx512f") ? stream_lines : stream_quarter_lines;
  stream(destination + head, source.data() + head, tail - head);
  copy_once(destination + tail, source.subspan(tail));
}

void finish_streaming() { _mm_sfence(); }

#else

void copy_piece(std::byte* destination, Bytes source, bool /*is_bulk*/) {
  std::memcpy(destination, source.data(), source.size());
}

void stream_copy(std::byte* destination, Bytes source) { copy_once(destination, source); }

void finish_streaming() { std::atomic_thread_fence(std::memory_order_release); }

#endif

}  // namespace landfall
