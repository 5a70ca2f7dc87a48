#pragma once

#include <algorithm>
#include <cstddef>
#include <utility>
#include <vector>

namespace landfall {

/// A growing ring. Unlike std::deque it costs nothing while unused and never allocates once warm.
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
    if (size_ == items_.size()) grow();
    (*this)[size_++] = std::move(item);
  }

  T pop() {
    T item = std::move(front());
    first_ = (first_ + 1) & mask_;
    --size_;
    return item;
  }

  /// Adds `count` items without touching their memory, so their values are left over from before.
  void extend(std::size_t count) {
    while (size_ + count > items_.size()) grow();
    size_ += count;
  }
  /// Removes the first `count` items, likewise.
  void drop(std::size_t count) {
    first_ = (first_ + count) & mask_;
    size_ -= count;
  }

 private:
  void grow() {
    std::vector<T> larger(std::max<std::size_t>(4, 2 * items_.size()));
    for (std::size_t i = 0; i < size_; ++i) larger[i] = std::move((*this)[i]);
    items_ = std::move(larger);
    mask_ = items_.size() - 1;
    first_ = 0;
  }

  std::vector<T> items_;
  std::size_t mask_ = 0;
  std::size_t first_ = 0;
  std::size_t size_ = 0;
};

}  // namespace landfall
