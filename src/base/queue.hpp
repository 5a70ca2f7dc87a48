#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <utility>
#include <vector>

namespace landfall {

/// A ring that grows, and gives back room that it has long not needed. Unlike std::deque it costs
/// nothing while unused, and does not allocate under a steady load.
template <class T>
class Queue {
 public:
  bool empty() const { return size_ == 0; }
  std::size_t size() const { return size_; }
  T& operator[](std::size_t index) { return items_[(first_ + index) & mask_]; }
  const T& operator[](std::size_t index) const { return items_[(first_ + index) & mask_]; }
  T& front() { return items_[first_]; }
  const T& front() const { return items_[first_]; }

  T& back() { return (*this)[size_ - 1]; }

  void push(T item) {
    extend(1);
    back() = std::move(item);
  }

  T pop() {
    T item = std::move(front());
    first_ = (first_ + 1) & mask_;
    --size_;
    return item;
  }

  /// Adds `count` items without touching their memory, so their values are left over from before.
  void extend(std::size_t count) {
    if (size_ == 0 && ++refills_ == kRefillsPerReview) review();
    while (size_ + count > items_.size()) grow();
    size_ += count;
    was_half_full_ |= 2 * size_ > mask_ + 1;
  }
  /// Removes the first `count` items, likewise.
  void drop(std::size_t count) {
    first_ = (first_ + count) & mask_;
    size_ -= count;
  }

 private:
  static constexpr std::size_t kLeastRoom = 4;
  static constexpr std::uint32_t kRefillsPerReview = 128;

  /// Without this, every queue of a long run would end up as large as its worst burst.
  void review() {
    refills_ = 0;
    if (std::exchange(was_half_full_, false) || items_.size() <= kLeastRoom) return;
    items_ = std::vector<T>();
  }

  void grow() {
    std::vector<T> larger(std::max(kLeastRoom, 2 * items_.size()));
    for (std::size_t i = 0; i < size_; ++i) larger[i] = std::move((*this)[i]);
    items_ = std::move(larger);
    mask_ = items_.size() - 1;
    first_ = 0;
  }

  std::vector<T> items_;
  std::size_t mask_ = 0;
  std::size_t first_ = 0;
  std::size_t size_ = 0;
  // Since the last review.
  std::uint32_t refills_ = 0;
  bool was_half_full_ = false;
};

}  // namespace landfall
