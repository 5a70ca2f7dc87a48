#pragma once

#include <algorithm>
#include <array>

namespace landfall {

/// The last kCount values that were added, and T{} until there are so many.
template <class T, std::size_t kCount>
class Recent {
 public:
  void add(const T& value) { values_[added_++ % kCount] = value; }
  bool contains(const T& value) const { return std::ranges::find(values_, value) != values_.end(); }

 private:
  std::array<T, kCount> values_ = {};
  std::size_t added_ = 0;
};

}  // namespace landfall
