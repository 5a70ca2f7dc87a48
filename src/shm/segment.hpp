#pragma once

#include "base/home_core.hpp"
#include "base/mapping.hpp"
#include "base/network_profile.hpp"
#include "shm/fabric_config.hpp"
#include "shm/node.hpp"
#include "shm/rails.hpp"

namespace landfall {

/// Where an engine's threads listen, in network byte order.
struct EngineAddress {
  std::array<std::uint16_t, kMaxLanes + 1> ports;
};

using HostName = std::array<char, 64>;  ///< It ends with a zero.

/// What a node's first rank tells the engine that it starts.
struct EngineConfig {
  JobMap job;
  std::array<EngineAddress, kMaxNodes> addresses;
  std::array<RailEnds, kMaxNodes> ends;             ///< By node and rail.
  std::array<std::uint16_t, kMaxRanks> rank_ports;  ///< In network byte order.
  int node;
  std::array<HostName, kMaxNodes> hosts;
  std::uint64_t name;  ///< Of the engine's listener, and unique on the machine.
  int local_ranks;
  pid_t starter;  ///< The rank that starts the engine.
  NetworkProfile network;
  std::uint64_t seed;
  bool offload;
  int dscp;
  FabricConfig fabric;
  std::uint64_t streaming_bytes;  ///< A receive area this large is written past the cache.
  std::uint64_t staging_bytes;    ///< What a rank stages, unless a long path needs more.
  CpuSet cpus;           ///< Where the machine's ranks, or the engines that they name, may run.
  CpuSet card_cpus;      ///< Those of the network card's NUMA node, or none.
  bool ranks_are_bound;  ///< Each to cores of its own.
  int cpu_quota;         ///< How many CPUs' worth of time the machine's ranks may use.
  int machine_ranks;
  int machine_nodes;  ///< How many engines of the job share the machine,
  int machine_index;  ///< and which of them this is.

  // The engine works these out before it lets its ranks go on.
  CpuOrder cpu_order;
  bool engine_spins;  ///< Whether there are cores enough to spin before sleeping.
  bool ranks_spin;
  bool survives_calls_by_pid;  ///< Under the seccomp filters of the rank that started it.
  bool ranks_yield;            ///< They share cores, and only watch their bells while they spin.
  bool may_take_turns;         ///< See Turns.
};

/// The memory that a node's processes share: the configuration, the status, queues for each
/// rank, and on a fabric the addresses of the job's `cards`, one for each lane of each node.
class Segment {
 public:
  static Fd create(int local_ranks, int cards = 0) {
    return make_memory_file("landfall-node", sizeof(Front) + local_ranks * sizeof(RankQueues) +
                                                 cards * sizeof(CardAddress));
  }

  explicit Segment(const Fd& file) : mapping_(file) {}

  EngineConfig& config() const { return front().config; }
  NodeStatus& status() const { return front().status; }
  RankQueues& queues(int local) const { return reinterpret_cast<RankQueues*>(&front() + 1)[local]; }
  /// By lane. The engine enters its own, and the node's first rank the others' before it joins.
  std::span<CardAddress> card_addresses(int node) const {
    const std::size_t lanes = config().job.lanes;
    return {reinterpret_cast<CardAddress*>(&queues(0) + config().local_ranks) + node * lanes,
            lanes};
  }
  /// Without their memories.
  std::vector<LocalRank> ranks() const {
    std::vector<LocalRank> all;
    for (int rank = 0; rank < config().job.ranks; ++rank) {
      const Place place = config().job.places[rank];
      if (place.node == config().node) all.push_back({rank, &queues(place.local), {}});
    }
    return all;
  }

 private:
  struct alignas(alignof(RankQueues)) Front {
    EngineConfig config;
    NodeStatus status;
  };

  Front& front() const { return *reinterpret_cast<Front*>(mapping_.bytes().data()); }

  Mapping mapping_;
};

}  // namespace landfall
