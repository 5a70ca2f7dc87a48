#pragma once

#include "runtime/topology.hpp"
#include "shm/segment.hpp"

namespace landfall {

/// What a node's first rank tells all ranks once it holds the engine's sockets.
struct Announcement {
  Endpoint endpoint;
  int mtu;
  std::uint64_t listener;
  // Those of node 0 count for the job.
  JobKey key;
  int radix;
  Duration silence;
};

/// Lets a node's first rank bind the engine's sockets, so that it can report what goes wrong, and
/// later start the engine on them.
class EngineStart {
 public:
  EngineStart(const Settings& settings, const Topology& topology);

  const Announcement& announcement() const { return announcement_; }
  void spawn(int node, const std::vector<Announcement>& nodes);

 private:
  void configure(EngineConfig& config, int node, const std::vector<Announcement>& nodes) const;
  std::uint16_t bind_socket(int port);

  const Settings& settings_;
  const Topology& topology_;
  Announcement announcement_ = {};
  Fd listener_;
  std::vector<Fd> sockets_;  ///< The control thread's, then the lanes'.
};

}  // namespace landfall
