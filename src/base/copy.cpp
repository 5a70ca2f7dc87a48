#include "base/copy.hpp"

#include <algorithm>
#include <atomic>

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

}  // namespace

void word_safe_copy(std::byte* destination, Bytes source) {
  if (copy_if_word<std::uint64_t>(destination, source)) return;
  if (copy_if_word<std::uint32_t>(destination, source)) return;
  if (copy_if_word<std::uint16_t>(destination, source)) return;
  std::memmove(destination, source.data(), source.size());
}

#ifdef __x86_64__

void stream_copy(std::byte* destination, Bytes source) {
  const std::size_t to_line = -reinterpret_cast<std::uintptr_t>(destination) % kCacheLine;
  std::size_t done = std::min(to_line, source.size());
  std::memcpy(destination, source.data(), done);
  for (; done + kCacheLine <= source.size(); done += kCacheLine) {
    const auto* from = reinterpret_cast<const __m128i*>(source.data() + done);
    auto* to = reinterpret_cast<__m128i*>(destination + done);
#pragma GCC unroll 4
    for (int i = 0; i < 4; ++i) _mm_stream_si128(to + i, _mm_loadu_si128(from + i));
  }
  std::memcpy(destination + done, source.data() + done, source.size() - done);
}

void finish_streaming() { _mm_sfence(); }

#else

void stream_copy(std::byte* destination, Bytes source) {
  std::memcpy(destination, source.data(), source.size());
}

void finish_streaming() { std::atomic_thread_fence(std::memory_order_release); }

#endif

}  // namespace landfall
