#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

namespace workload {

/// The command line. main.cpp describes each field.
struct Options {
  std::filesystem::path logs;
  std::uint64_t log_bytes = 48 << 20;
  std::string mix = "all";
  std::uint64_t seed = 1;
  std::uint64_t block = 0;
  std::uint64_t lead = 0;
  std::uint64_t steps = UINT64_MAX;
  double seconds = 60;
  double linger = 0.5;
  std::vector<int> undumpable;

  std::string act;
  int actor = 0;
  int source = 0;
  int victim = 0;
  double after = 0;
  double lasting = 1;
};

}  // namespace workload
