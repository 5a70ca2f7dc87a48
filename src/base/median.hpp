#pragma once

#include <algorithm>
#include <vector>

namespace landfall {

/// The lower one, if there are two. Zero if there is none.
inline double median(std::vector<double> values) {
  if (values.empty()) return 0;
  const auto middle = values.begin() + (std::ssize(values) - 1) / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

}  // namespace landfall
