#pragma once

#include <CLI/CLI.hpp>
#include <string>

#include "grid.hpp"

namespace brinewave {

struct Options {
  Grid grid;
  int steps = 500;
  int checkpoint_every = 0;  ///< 0: never.
  std::uint64_t seed = 1;
  std::string picture = "brinewave.png";  ///< Empty: none.
  bool json = false;
};

/// `options.grid.ranks` must be set, since the grid has to divide among them.
void add_options(CLI::App& app, Options& options);

}  // namespace brinewave
