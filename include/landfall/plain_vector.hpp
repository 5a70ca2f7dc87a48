#pragma once

#include <vector>

namespace landfall {

/// `std::vector`, as the library and a program pass it to each other. -D_GLIBCXX_DEBUG gives that
/// name to a class with another layout, which converts to and from this one.
#ifdef _GLIBCXX_DEBUG
template <class T>
struct PlainVector : std::_GLIBCXX_STD_C::vector<T> {
  using Base = std::_GLIBCXX_STD_C::vector<T>;
  using Base::Base;
  // NOLINTBEGIN(google-explicit-constructor): it stands for std::vector
  PlainVector(const std::vector<T>& other) : Base(other.begin(), other.end()) {}
  operator std::vector<T>() const { return std::vector<T>(Base::begin(), Base::end()); }
  // NOLINTEND(google-explicit-constructor)
};
#else
template <class T>
using PlainVector = std::vector<T>;
#endif

}  // namespace landfall
