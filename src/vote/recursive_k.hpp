#pragma once

#include <vector>

namespace landfall {

/// One round of recursive k-ing, for one position. A run of positions is cut into near-equal parts,
/// each of which already knows its own sum. Everybody hears from one member of each other part.
struct Round {
  int depth = 0;  ///< 0 for the last round, in which all positions meet.
  int parts = 0;
  int own_part = 0;
  std::vector<int> send_to;
  std::vector<int> hear_from;  ///< By part.
};

/// As many parts as keep all rounds equally cheap: 16 at radix 8 are 4 of 4, not 8 of 2.
inline int parts_of(int size, int radix) {
  const auto rounds_at = [&](int base) {
    int rounds = 0;
    for (int reach = 1; reach < size; reach *= base) ++rounds;
    return rounds;
  };
  int parts = 2;
  while (rounds_at(parts) > rounds_at(radix)) ++parts;
  return parts;
}

/// In the order in which they run. There are at most ceil(log_radix size).
inline std::vector<Round> rounds_of(int position, int size, int radix) {
  std::vector<Round> rounds;
  for (int first = 0; size > 1;) {
    Round round{static_cast<int>(rounds.size()), parts_of(size, radix), 0, {}, {}};
    const auto start = [&](int part) { return first + part * size / round.parts; };
    while (start(round.own_part + 1) <= position) ++round.own_part;
    const int own_first = start(round.own_part);
    const int own_size = start(round.own_part + 1) - own_first;
    for (int step = 1; step < round.parts; ++step) {
      const int part = (round.own_part + step) % round.parts;
      for (int to = start(part) + position - own_first; to < start(part + 1); to += own_size)
        round.send_to.push_back(to);
    }
    for (int part = 0; part < round.parts; ++part) {
      // The parts' sizes differ by one at most.
      const int opposite = start(part) + position - own_first;
      round.hear_from.push_back(opposite < start(part + 1) ? opposite : start(part));
    }
    first = own_first;
    size = own_size;
    rounds.insert(rounds.begin(), std::move(round));
  }
  return rounds;
}

}  // namespace landfall
