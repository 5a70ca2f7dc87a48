#pragma once

#include "base/bound_socket.hpp"
#include "runtime/networks.hpp"
#include "runtime/topology.hpp"
#include "shm/segment.hpp"

namespace landfall {

/// What a node's first rank tells all ranks once it holds the engine's sockets.
struct Announcement {
  EngineAddress address;
  HostName host;
  int mtu;
  std::uint64_t listener;
  std::uint64_t socket_bytes;
  bool uses_fabric;
  // Those of node 0 count for the job.
  JobKey key;
  Driver driver;
  int radix;
  Duration silence;
};

Duration join_limit(const Settings& settings, const std::vector<Announcement>& nodes);

/// Starts a program that lies beside the engine, with the library's version and `words` as its
/// arguments. It gets `fds` from 3 on, stderr, and no other descriptor.
void start_helper(std::string_view name, std::vector<std::string> words,
                  const std::vector<int>& fds);

struct BoundRails {
  RailSockets sockets;
  std::uint16_t port = 0;  ///< In network byte order.
};

BoundRails bind_rank_socket(const Settings& settings, const Topology& topology,
                            const std::vector<Network>& rails, int node);

/// Lets a node's first rank bind the engine's sockets, so that it can report what goes wrong, and
/// later start the engine on them.
class EngineStart {
 public:
  EngineStart(const Settings& settings, const Topology& topology, const std::vector<Network>& rails,
              int node);

  const Announcement& announcement() const { return announcement_; }
  void spawn(const std::vector<Announcement>& nodes, std::span<const std::uint16_t> rank_ports);

 private:
  void configure(EngineConfig& config, const std::vector<Announcement>& nodes) const;
  void configure_rails(EngineConfig& config) const;

  const Settings& settings_;
  const Topology& topology_;
  const std::vector<Network>& rails_;
  int node_;
  Announcement announcement_ = {};
  CpuSet card_cpus_;
  Fd listener_;
  std::vector<Fd> sockets_;  ///< The control thread's, then the lanes'.
};

}  // namespace landfall
