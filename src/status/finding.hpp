#pragma once

#include <span>
#include <string>

#include "status/report.hpp"

namespace landfall {

/// Something that slows a job.
struct Finding {
  enum class Kind { machine, card, path, network, node, rank };

  Kind kind;
  int node;
  std::string text;
  int rank = -1;
  int rail = -1;
  int peer = -1;  ///< Where a path ends.
};

/// "node 2 on n07", or "node 2" if the host is unknown.
std::string name_host(std::span<const NodeNames> names, int node);
/// "rank 9 (node 2) on n07"
std::string name_rank(std::span<const NodeNames> names, int rank, int node);
/// "eth0", or "rail 0" if that is unknown.
std::string name_card(std::span<const NodeNames> names, int node, int rail);
/// "0.250 ms" or "1.50 s"
std::string format_seconds(double seconds);
/// "1 rank" or "2 ranks"
std::string count_of(std::size_t count, std::string_view noun);

}  // namespace landfall
