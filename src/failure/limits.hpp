#pragma once

#include "shm/job_map.hpp"

namespace landfall {

/// How the 5 s of P4 are spent, counted from when the victim was last heard. The figures are for
/// the default silence limit, at which whoever watches the victim directly raises the alarm.
struct Limits {
  explicit Limits(Duration silence)
      : tick(silence / 120), hearsay(136 * tick), settling(silence / 5), last_resort(188 * tick) {}

  Duration tick;  ///< 25 ms: the unit of the times and ages that travel.
  /// 3.4 s: any engine raises the alarm. The direct watcher knows the cause better, and goes first.
  Duration hearsay;
  Duration settling;     ///< 0.6 s from the alarm to the verdict.
  Duration last_resort;  ///< 4.7 s: a rank that has no verdict gives up alone.
};

}  // namespace landfall
