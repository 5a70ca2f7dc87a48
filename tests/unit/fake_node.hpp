#pragma once

#include <numeric>

#include "base/mapping.hpp"
#include "engine/lane.hpp"
#include "failure/control.hpp"
#include "runtime/progress.hpp"

namespace landfall::test {

using Message = std::vector<std::byte>;

/// A datagram that a handler queued.
struct Sent {
  int peer;
  Header header;
  Message payload;
};

/// One node of a job with two ranks on each, in plain memory and with a clock that the test moves.
class FakeNode final : private Waker {
 public:
  static constexpr std::uint64_t kHeapBytes = 1 << 15;
  /// The private area follows the heap: a send area, a receive area, then the workspaces.
  static constexpr std::uint64_t kSendAt = kHeapBytes;
  static constexpr std::uint64_t kReceiveAt = kSendAt + 4096;
  static constexpr std::uint64_t kWorkspacesAt = kReceiveAt + 8192;

  class Rank final : NodeMemory {
   public:
    Rank(FakeNode& fake, int local)
        : world(std::make_shared<Membership>(fake.job, fake.node.ranks[local].rank,
                                             everybody(fake.job))),
          memory(fake.node.ranks[local].memory),
          queues(fake.node.ranks[local].queues),
          progress(fake.node, local, *this,
                   {{}, 1 << 20, [this](const auto& line) { log.push_back(line); }, 0, 1 << 20}),
          node_(fake.node) {}

    /// Opens an alltoall from the send area into the receive area.
    Step& open_alltoall(StepId id, std::uint64_t block) {
      const std::uint64_t bytes = block * world->size();
      return open(id, Exchange{Pattern::alltoall, memory.subspan(kSendAt, bytes),
                               memory.subspan(kReceiveAt, bytes)});
    }
    Step& open(StepId id, const Exchange& exchange) {
      const Schedule& schedule =
          schedules_.emplace_back(*world, exchange, static_cast<NodeMemory&>(*this), kHeapBytes);
      return open(id, schedule.shape().arguments, &schedule);
    }
    Step& open(StepId id, const Arguments& arguments, const Schedule* schedule = nullptr) {
      VoteHeader vote = vote_for(arguments);
      vote.id = id;
      progress.steps().add(id.context, world);
      return progress.steps().open(vote, schedule);
    }
    /// A staged put, which must find room.
    void put(int target, std::uint64_t offset, Bytes source) {
      OneSided::Remote remote = one_sided.begin(target, offset);
      if (!one_sided.put(remote, source)) throw std::length_error("no room for the put");
    }
    Message snapshot() const { return {memory.begin(), memory.begin() + kWorkspacesAt}; }

    std::shared_ptr<const Membership> world;
    std::span<std::byte> memory;
    RankQueues* queues;
    std::vector<std::string> log;
    Progress progress;
    OneSided& one_sided = progress.one_sided();

   private:
    std::byte* at(const Extent& extent) const override { return memory.data() + extent.offset; }
    std::uint64_t allocate_private(std::uint64_t bytes) override {
      return std::exchange(next_workspace_, round_up(next_workspace_ + bytes, kCacheLine));
    }
    void free_workspace(std::uint64_t /*offset*/) override {}
    std::optional<std::uint64_t> locate(Bytes range, const char* /*argument*/) const override {
      return range.data() - memory.data();
    }
    Bytes view(int local, const Extent& extent) const override {
      return node_.ranks[local].memory.subspan(extent.offset, extent.bytes);
    }

    const Node& node_;
    std::list<Schedule> schedules_;
    std::uint64_t next_workspace_ = kWorkspacesAt;
  };

  FakeNode(int index, int nodes, int lanes = 1, std::uint64_t workspace_bytes = kWorkspacesAt)
      : job(make_job(nodes, lanes)),
        node{job,
             index,
             status,
             *this,
             {local_rank(2 * index, workspace_bytes), local_rank(2 * index + 1, workspace_bytes)}} {
  }

  Message sealed(int from, int thread, Header header, Bytes payload = {}, int to = -1) const {
    if (header.stamp == 0) header.stamp = stamp_of(now);
    seal(header, payload, job.key, from, to < 0 ? node.index : to, thread);
    Message message;
    append(message, bytes_of(header));
    append(message, payload);
    return message;
  }

  /// From rank `from` to the local rank `local`.
  Message sealed_for_rank(int from, int local, Header header, Bytes payload = {}) const {
    return sealed(from, kRankSocket, header, payload, node.ranks[local].rank);
  }

  /// The ranks show that they have run for another kBeatPeriod.
  void beat() {
    for (Rank& rank : ranks) rank.queues->beat += kBeatPeriod / kUrgentBeatPeriod;
  }

  /// Runs the passes of a rank until it rests, and returns what it queued.
  std::vector<Sent> pass_rank(int local, std::vector<Message> arrivals = {}) {
    Progress& progress = ranks[local].progress;
    std::vector<Sent> sent;
    for (bool worked = true; worked && progress.begin(now);) {
      for (const Message& arrival : std::exchange(arrivals, {})) progress.receive(arrival, {});
      worked = progress.advance();
      for (const Outgoing& each : progress.pending()) sent.push_back(sent_of(each));
      worked |= progress.finish();
    }
    return sent;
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
    for (const Outgoing& each : egress.pending()) sent.push_back(sent_of(each));
    egress.clear();
    return sent;
  }

  JobMap job;
  // Mappings, since zeroing them would take most of a fuzzer's time.
  std::list<Mapping> mappings;
  NodeStatus& status = *reinterpret_cast<NodeStatus*>(map(sizeof(NodeStatus)).data());
  Node node;
  std::array<Rank, 2> ranks{Rank(*this, 0), Rank(*this, 1)};
  Uplink uplink;
  int rank_wakeups = 0;
  int thread_wakeups = 0;
  Time now = Time{} + std::chrono::hours(1);

 private:
  static Sent sent_of(const Outgoing& datagram) {
    return {datagram.peer,
            datagram.sealed_header(),
            {datagram.payload.begin(), datagram.payload.end()}};
  }

  std::span<std::byte> map(std::size_t bytes) {
    return mappings.emplace_back(make_memory_file("fake", bytes)).bytes();
  }
  LocalRank local_rank(int rank, std::uint64_t workspace_bytes) {
    return {rank, reinterpret_cast<RankQueues*>(map(sizeof(RankQueues)).data()),
            map(kWorkspacesAt + workspace_bytes)};
  }

  static JobMap make_job(int nodes, int lanes) {
    JobMap map{};
    map.key = {11, 12};
    map.ranks = 2 * nodes;
    map.nodes = nodes;
    map.lanes = lanes;
    map.radix = 3;
    map.mtu = 1500;
    map.heap_bytes = kHeapBytes;
    map.socket_bytes = 1 << 20;
    map.crowding = 1;
    map.driver = Driver::ranks;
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

  void wake_thread(int /*thread*/) override { ++thread_wakeups; }
  void wake_rank(Bell& /*bell*/) override { ++rank_wakeups; }
};

inline std::vector<Sent> of_kind(Kind kind, std::vector<Sent> sent) {
  std::erase_if(sent, [&](const Sent& each) { return each.header.kind != kind; });
  return sent;
}

}  // namespace landfall::test
