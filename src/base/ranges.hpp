#pragma once

#include <fmt/format.h>

#include <string>
#include <vector>

namespace landfall {

struct Ranges {
  std::vector<std::string> named;  ///< Such as "0-3" and "8".
  std::size_t left_out = 0;        ///< How many numbers come after those.
};

/// The first `most` stretches of consecutive numbers. `numbers` is sorted.
inline Ranges ranges_of(const std::vector<int>& numbers, std::size_t most) {
  std::vector<std::string> named;
  std::size_t next = 0;
  while (next < numbers.size() && named.size() < most) {
    const int first = numbers[next++];
    int last = first;
    while (next < numbers.size() && numbers[next] == last + 1) last = numbers[next++];
    named.push_back(first == last ? std::to_string(first) : fmt::format("{}-{}", first, last));
  }
  return {named, numbers.size() - next};
}

}  // namespace landfall
