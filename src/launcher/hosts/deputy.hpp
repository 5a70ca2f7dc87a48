#pragma once

#include <string>
#include <vector>

#include "launcher/launch.hpp"

namespace landfall {

/// A launcher's part in a job that the head has laid out.
struct Assignment {
  std::vector<std::string> words;  ///< The head's command line.
  JobLayout layout;
  Seat seat;
};

/// Serves the head on the standard input and output until the launcher has ended, and exits. It
/// returns only in a child, which is to be that launcher, and has its folder, environment and
/// streams.
Assignment run_deputy();

}  // namespace landfall
