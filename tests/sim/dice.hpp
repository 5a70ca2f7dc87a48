#pragma once

#include <bit>
#include <initializer_list>
#include <vector>

#include "base/hash.hpp"
#include "base/time.hpp"

namespace landfall::sim {

using namespace std::chrono_literals;  // NOLINT(google-build-using-namespace)

/// Seeded draws. The standard's distributions differ between libraries, so seeds would not travel.
class Dice : public Random {
 public:
  using Random::Random;

  std::uint64_t below(std::uint64_t limit) { return limit == 0 ? 0 : next() % limit; }
  int between(int least, int most) { return least + static_cast<int>(below(most - least + 1)); }
  Duration up_to(Duration most) { return Duration(below(most.count() + 1)); }

  /// From 1 to `most`, with every order of magnitude as likely as the next.
  std::uint64_t scale(std::uint64_t most) { return 1 + below(most >> below(std::bit_width(most))); }

  template <class T>
  T one_of(std::initializer_list<T> choices) {
    return choices.begin()[below(choices.size())];
  }

  template <class T>
  void shuffle(std::vector<T>& items) {
    for (std::size_t i = items.size(); i > 1; --i) std::swap(items[i - 1], items[below(i)]);
  }
};

}  // namespace landfall::sim
