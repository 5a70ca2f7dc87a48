#pragma once

#include <map>
#include <string>
#include <vector>

#include "status/report.hpp"

namespace landfall {

/// The steps in the timelines of one job. Times are in microseconds.
struct Trace {
  /// One rank's part in one step.
  struct Part {
    int rank = 0;
    int file = 0;
    double start = 0;
    double ready = 0;
    double transfer = 0;
    double commit = 0;
    double cpu = 0;   ///< Used since its previous step, without that spent waiting.
    double wait = 0;  ///< How long it was blocked. A started step may overlap work instead.

    double end() const { return start + ready + transfer + commit; }
  };

  struct Step {
    std::string operation;
    std::vector<Part> parts;
  };

  int ranks = 0;             ///< Of the job, as far as the files tell.
  std::map<int, int> nodes;  ///< By rank.
  std::vector<Step> steps;
  // By node. Files of versions up to 0.5 have neither.
  std::vector<NodeNames> names;
  std::vector<NodeReport> reports;  ///< They have only links.
};

/// Takes a file from each machine, and puts all their times on one clock. A file may be cut short.
Trace read_timelines(const std::vector<std::string>& paths);

}  // namespace landfall
