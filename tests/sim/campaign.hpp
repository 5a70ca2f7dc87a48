#pragma once

#include "suites.hpp"

namespace landfall::sim {

struct Campaign {
  struct Trial {
    const Suite* suite;
    std::uint64_t seed;
  };

  std::vector<Trial> trials;
  int jobs = 1;
  std::uint64_t most_violations = 10;  ///< It stops after this many.
  bool traced = false;
  bool expects_known = false;    ///< See Suite::known.
  std::optional<Driver> driver;  ///< Of every schedule that does not force its own.
  int rails = 0;  ///< If not 0, every schedule without card troubles gets them, on so many rails.
  bool may_crawl = false;  ///< See Scenario.
  int errors_by_ms = 0;
};

/// Prints each violation with the way to replay it, then a table. True if there was none.
bool run_campaign(const Campaign& campaign);

}  // namespace landfall::sim
