#pragma once

#include <numeric>

#include "agreement/control.hpp"
#include "base/mapping.hpp"
#include "collective/membership.hpp"
#include "rma/one_sided.hpp"
#include "transport/udp/lane.hpp"

namespace landfall::test {

using Message = std::vector<std::byte>;

/// A datagram that a handler queued.
struct Sent {
  int node;
  Header header;
  Message payload;
};

/// One node of a job with two ranks on each, in plain memory and with a clock that the test moves.
class FakeNode final : private Waker {
 public:
  static constexpr std::uint64_t kHeapBytes = 1 << 15;
  /// The private area follows the heap: a receive area, then the table of the world.
  static constexpr std::uint64_t kReceiveAt = kHeapBytes + 4096;
  static constexpr std::uint64_t kTableAt = kReceiveAt + 8192;

  struct Rank {
    Rank(const JobMap& job, int rank, Waker& waker)
        : world(job, rank, everybody(job), memory.data(), kTableAt),
          steps(job, rank, *queues, waker),
          one_sided(job, rank, *queues, waker) {}

    Message memory = Message(kTableAt + 4096);
    // A mapping, since zeroing the staging area would take most of a fuzzer's time.
    Mapping port_memory{make_memory_file("queues", sizeof(RankQueues))};
    RankQueues* queues = reinterpret_cast<RankQueues*>(port_memory.bytes().data());
    Membership world;
    Steps steps;
    OneSided one_sided;
  };

  FakeNode(int index, int nodes, int lanes = 1)
      : job(make_job(nodes, lanes)),
        ranks{Rank(job, 2 * index, *this), Rank(job, 2 * index + 1, *this)},
        node{job, index, status, *this, {}} {
    for (int local = 0; local < 2; ++local) {
      node.ranks.push_back({2 * index + local, ranks[local].queues, ranks[local].memory});
    }
  }

  Message sealed(int from, int thread, Header header, Bytes payload = {}) const {
    if (header.stamp == 0) header.stamp = stamp_of(now);
    seal(header, payload, job.key, from, node.index, thread);
    Message message;
    append(message, bytes_of(header));
    append(message, payload);
    return message;
  }

  /// Runs one pass of a Lane or a Control, and returns what it queued.
  template <class Logic>
  std::vector<Sent> pass(Logic& logic, const std::vector<Message>& arrivals = {}) {
    logic.begin(now);
    for (const Message& arrival : arrivals) logic.receive(arrival);
    logic.finish();
    return take_pending(logic.egress());
  }

  static std::vector<Sent> take_pending(Egress& egress) {
    std::vector<Sent> sent;
    for (const Outgoing& each : egress.pending()) {
      sent.push_back({each.node, each.header, {each.payload.begin(), each.payload.end()}});
    }
    egress.clear();
    return sent;
  }

  /// Opens an alltoall from the start of the heap into the receive area.
  Steps::SlotIndex open_alltoall(int local, StepId id, std::uint64_t block) {
    Rank& rank = ranks[local];
    const std::span area = std::span(rank.memory).first(block * job.ranks);
    const Shape shape = shape_of({Pattern::alltoall, area, area}, rank.world.member(), job.ranks);
    Blueprint blueprint = rank.world.describe_exchange(shape, {0}, {kReceiveAt});
    blueprint.descriptor.ballot.id = id;
    return rank.steps.open(blueprint.descriptor, blueprint.footprint);
  }

  Steps::SlotIndex open_vote(int local, StepId id, const Arguments& arguments, Bytes values = {}) {
    Blueprint blueprint = ranks[local].world.describe_vote(arguments, values.size());
    blueprint.descriptor.ballot.id = id;
    return ranks[local].steps.open(blueprint.descriptor, {}, values);
  }

  JobMap job;
  NodeStatus status = {};
  std::array<Rank, 2> ranks;
  Node node;
  Uplink uplink;
  Crew crew;
  Time now = Time{} + std::chrono::hours(1);

 private:
  static JobMap make_job(int nodes, int lanes) {
    JobMap map{};
    map.key = {11, 12};
    map.ranks = 2 * nodes;
    map.nodes = nodes;
    map.lanes = lanes;
    map.radix = 2;
    map.mtu = 1500;
    map.heap_bytes = kHeapBytes;
    map.silence = map.join_limit = std::chrono::seconds(3);
    for (int rank = 0; rank < map.ranks; ++rank) {
      map.places[rank] = {static_cast<std::uint16_t>(rank / 2),
                          static_cast<std::uint16_t>(rank % 2)};
    }
    return map;
  }

  static std::vector<int> everybody(const JobMap& map) {
    std::vector<int> all(map.ranks);
    std::iota(all.begin(), all.end(), 0);
    return all;
  }

  void wake_thread(int /*thread*/) override {}
  void wake_rank(Bell& /*bell*/) override {}
};

inline std::vector<Sent> of_kind(Kind kind, std::vector<Sent> sent) {
  std::erase_if(sent, [&](const Sent& each) { return each.header.kind != kind; });
  return sent;
}

}  // namespace landfall::test
