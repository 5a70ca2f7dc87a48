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
  };

  /// Collective.
  Buffers(Rank& rank, std::size_t lead);

  Pair symmetric() const { return {*areas_[0], *areas_[1]}; }
  /// Two different areas in any memory, more often symmetric than not.
  Pair any(Draw& draw) const;
  void verify(std::string_view check) const;

 private:
  std::array<Area*, 5> areas_{};
};

}  // namespace workload
