#pragma once

#include <array>

#include "rank.hpp"

namespace workload {

/// The few areas that all collectives, on all teams, send from and receive into.
class Buffers {
 public:
  struct Pair {
    Area& send;
    Area& receive;

    bool in_place() const { return &send == &receive; }
  };

  /// Collective.
  Buffers(Rank& rank, std::size_t lead);

  Pair symmetric() const { return {*areas_[0], *areas_[1]}; }
  /// Sometimes the same area twice. `step` is alike on all members: in some steps none of them uses
  /// symmetric memory, and in the others most do.
  Pair any(Draw& own, std::uint64_t step) const;
  /// Seldom symmetric ones, whose blocks wait until all members have entered.
  Pair mostly_unreachable(Draw& own) const;
  /// Two areas beside those of `pair`.
  Pair others(Pair pair, Draw& own) const;
  void verify(std::string_view check) const;

 private:
  std::array<Area*, 5> areas_{};
};

}  // namespace workload
