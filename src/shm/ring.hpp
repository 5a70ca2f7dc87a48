#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "base/bytes.hpp"

namespace landfall {

/// A queue between two processes, with one writer and one reader. All zeroes is an empty ring.
template <class T, std::size_t kCapacity>
class Ring {
 public:
  static constexpr std::size_t capacity() { return kCapacity; }
  bool empty() const {
    return read_.load(std::memory_order_acquire) == written_.load(std::memory_order_acquire);
  }
  std::size_t room() const {
    return kCapacity - (written_.load(std::memory_order_relaxed) - read_.load());
  }

  /// The writer makes sure that there is room.
  void push(const T& item) {
    const std::uint64_t written = written_.load(std::memory_order_relaxed);
    items_[written % kCapacity] = item;
    written_.store(written + 1, std::memory_order_release);
  }

  /// The reader sees all of `items` or none.
  void push(std::span<const T> items) {
    std::uint64_t written = written_.load(std::memory_order_relaxed);
    for (const T& item : items) items_[written++ % kCapacity] = item;
    written_.store(written, std::memory_order_release);
  }

  /// Handles what is there. The ring looks empty to the writer only after `handle` has returned.
  template <class Handler>
  bool drain(Handler handle) {
    std::uint64_t read = read_.load(std::memory_order_relaxed);
    const std::uint64_t written = written_.load(std::memory_order_acquire);
    if (read == written) return false;
    for (; read != written; ++read) handle(items_[read % kCapacity]);
    read_.store(read, std::memory_order_release);
    return true;
  }

 protected:
  // Totals since the start.
  std::uint64_t written() const { return written_.load(std::memory_order_acquire); }
  std::uint64_t read() const { return read_.load(std::memory_order_relaxed); }

 private:
  alignas(kCacheLine) std::atomic<std::uint64_t> written_;
  alignas(kCacheLine) std::atomic<std::uint64_t> read_;
  alignas(kCacheLine) std::array<T, kCapacity> items_;
};

}  // namespace landfall
