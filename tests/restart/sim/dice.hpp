#pragma once

#include "base/hash.hpp"
#include "base/time.hpp"

namespace restart_sim {

using landfall::Duration;
using landfall::Time;

class Dice : public landfall::Random {
 public:
  using Random::Random;

  int below(int bound) { return static_cast<int>(next() % bound); }
  Duration up_to(Duration most) { return Duration(next() % (most.count() + 1)); }
};

}  // namespace restart_sim
