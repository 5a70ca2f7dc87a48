#pragma once

#include "base/time.hpp"

namespace landfall {

/// How the 5 s of P4 are spent, counted from when the victim was last heard. The figures are for
/// the default silence limit of 3 s, at which whoever watches the victim directly raises the alarm.
struct Limits {
  /// Divides first, or the longest silence would overflow.
  explicit Limits(Duration silence)
      : starvation(silence / 60 * 20),
        harmless(silence / 60 * 40),
        hearsay(silence / 60 * 66),
        last_news(silence / 60 * 84),
        lease(silence / 60 * 88),
        verdict(silence / 60 * 92),
        last_resort(silence / 60 * 95) {}

  Duration starvation;  ///< 1 s: over a distance, a verdict outlasts such a stall of an engine.
  Duration harmless;    ///< 2 s: the verdict waits for a node that was heard this recently.
  /// 3.3 s: any engine that is itself heard raises the alarm. The direct watcher knows the cause
  /// better, and goes first.
  Duration hearsay;
  Duration last_news;    ///< 4.2 s: the verdict takes no news from a node that comes back later.
  Duration lease;        ///< 4.4 s, for two harmless faults in turn: any engine raises the alarm.
  Duration verdict;      ///< 4.6 s: the verdict waits only for news that is on its way.
  Duration last_resort;  ///< 4.75 s: a rank that has no verdict gives up alone.
};

}  // namespace landfall
