#pragma once

#include <optional>
#include <string_view>

#include "base/scope_exit.hpp"
#include "landfall/error.hpp"
#include "shm/inflow.hpp"
#include "shm/leavers.hpp"
#include "shm/link_counts.hpp"
#include "shm/links.hpp"
#include "shm/outflow.hpp"
#include "shm/path_limits.hpp"
#include "shm/port_room.hpp"
#include "shm/rank_queues.hpp"
#include "shm/step_filter.hpp"
#include "shm/turns.hpp"

namespace landfall {

inline Text to_text(std::string_view words) {
  Text text{};
  words.copy(text.data(), text.size() - 1);
  return text;
}

/// Why the job ended.
struct Cause {
  Code code;
  std::int32_t rank;
  std::int32_t node;
  Text message;
};

/// Keeps the first cause that any process offers.
class FirstCause {
 public:
  void offer(const Cause& cause) {
    if (is_taken_.exchange(true)) return;
    cause_ = cause;
    is_written_.store(true);
  }
  std::optional<Cause> get() const {
    return is_written_.load() ? std::optional(cause_) : std::nullopt;
  }

 private:
  std::atomic<bool> is_taken_;
  std::atomic<bool> is_written_;
  Cause cause_;
};

/// A connection's wait for its peer. `since` is zero if there is none.
struct Unanswered {
  Time since;
  int node = 0;
  bool is_on_fabric = false;

  void keep_longer(const Unanswered& other) {
    if (since == Time{} || (other.since != Time{} && other.since < since)) *this = other;
  }
};

/// One thread shows it to another, which may get the node of one wait with the time of the next.
class SharedUnanswered {
 public:
  void set(const Unanswered& wait) {
    node_.store(wait.node, std::memory_order_relaxed);
    is_on_fabric_.store(wait.is_on_fabric, std::memory_order_relaxed);
    since_.store(wait.since, std::memory_order_relaxed);
  }
  Unanswered get() const { return {since_.load(), node_.load(), is_on_fabric_.load()}; }

 private:
  std::atomic<Time> since_;
  std::atomic<int> node_;
  std::atomic<bool> is_on_fabric_;
};

/// What an engine shows its ranks every kBeatPeriod.
struct alignas(8) EngineBeat {
  std::uint16_t count;
  std::uint16_t stalest_node;
  std::uint32_t age_ms;  ///< How long that node has gone unheard.
};

/// The shortest that any of a node's sockets has seen, or zero.
class LeastTime {
 public:
  /// Two lanes may race, and the loser then wins with its next sample.
  void keep_least(Duration sample) {
    if (sample == Duration{} || sample == Duration::max()) return;
    if (get() != Duration{} && get() <= sample) return;
    least_.store(sample, std::memory_order_relaxed);
  }
  Duration get() const { return least_.load(std::memory_order_relaxed); }

 private:
  std::atomic<Duration> least_;
};

/// What one of the engine's threads shows to the others and to the ranks.
struct ThreadStatus {
  alignas(kCacheLine) std::atomic<std::uint32_t> asleep;
  std::atomic<Time> rung_at;
  alignas(kCacheLine)
      std::atomic<Time> ran_at;  ///< Its last pass, or the end of the sleep that it has begun.
  std::atomic<Time> held_at;     ///< When it was last seen to wait for a rank's memory.
  std::atomic<Time> ready_at;    ///< Likewise, for a core.
  std::atomic<bool> is_idle;     ///< A lane sleeps beyond `ran_at`, which HeldThreads then renews.
  std::atomic<Duration> core_wait;  ///< See CoreWait. It is stored before `ran_at`.
  std::atomic<bool>
      is_copying;  ///< A lane copies a rank's ordinary memory, or waits for its turn to.
  alignas(kCacheLine) std::atomic<std::uint32_t> halted;
  std::atomic<std::uint32_t> resends;  ///< 1 while a lane may read a block for a second time.
  SharedUnanswered longest_wait;
  Counts counts;

  /// Sets `is_copying` while the result lasts.
  [[nodiscard]] auto copying() {
    is_copying.store(true, std::memory_order_relaxed);
    return ScopeExit([this] { is_copying.store(false, std::memory_order_relaxed); });
  }
};

/// The control thread's place after the lanes, in every table of the engine's threads.
inline constexpr int kControl = kMaxLanes;
/// Stands for a thread where a datagram goes from one rank to another.
inline constexpr int kRankSocket = kControl + 1;

/// All that an engine shares with every one of its ranks. All zeroes is a fresh status.
struct NodeStatus {
  enum class Ending : std::uint32_t { none, failed, left };

  alignas(kCacheLine) std::atomic<Ending> ending;
  /// Stops lanes and ranks for good. Set before any rank reports a failure.
  std::atomic<std::uint32_t> halt;
  std::atomic<std::uint32_t> ended_local;  ///< 1 + the first local rank whose process ended, or 0.
  Cause cause;                             ///< Valid once `ending` is failed.
  std::atomic<bool> is_agreed;             ///< Valid with `cause`. See FailureAgreement::is_agreed.
  FirstCause first_cause;   ///< For ranks whose engine does not live to set `ending`.
  FirstCause failed_write;  ///< On the fabric. It is the cause if that link is found dead.
  /// A lane has not halted, or a rank has given up, so the engine must die before ranks report.
  std::atomic<std::uint32_t> engine_must_die;
  alignas(kCacheLine) std::atomic<EngineBeat> beat;
  std::atomic<bool> is_unheard;  ///< Ranks then beat every kUrgentBeatPeriod.
  /// Afterwards the node's ballots stand still, since the others may have given it up. It passes in
  /// a long pause, and only a fresh echo moves it on. Zero before the control thread's first pass.
  std::atomic<Time> votes_until;
  /// What to add to the node's clock to get the job's wall clock, which QueueMeter stamps with.
  alignas(kCacheLine) std::atomic<Duration> wall_offset;
  /// By node: full probes would show nothing now, and could fill a slow port, so only a few go.
  std::array<std::atomic<bool>, kMaxNodes> is_spared;
  /// By node: its link has lately lost all heartbeats. Full probes are then urgent, or the loss of
  /// two would hide a short life of that link between two cuts.
  std::array<std::atomic<bool>, kMaxNodes> loses_heartbeats;
  /// By node: its proof is new, so its heartbeats wait in no queue.
  std::array<std::atomic<bool>, kMaxNodes> is_heard_promptly;
  /// By node: it has no step that has long been waiting for its decision, or for a halo's block.
  std::array<std::atomic<bool>, kMaxNodes> misses_no_vote;
  std::array<UnmissedSteps, kMaxNodes> unmissed_steps;  ///< By node. See Inquiries.
  // Sockets set these two, and each beat clears them.
  std::array<std::atomic<bool>, kMaxNodes> is_unanswered;  ///< By node: its link may be dead.
  std::atomic<bool> sends_overdue_vote;
  /// Somewhere in the job a vote has long been on its way, or a rank or lane lives but does not
  /// keep up with its socket.
  std::atomic<bool> holds_up_votes;
  /// Every rank of the job is stuck, so the deadlock detector's vote is needed.
  std::atomic<bool> is_at_standstill;
  Leavers leavers;
  std::array<ThreadStatus, kMaxLanes + 1> threads;
  Turns turns;
  Inflow inflow;
  PortRoom port_room;
  alignas(kCacheLine) Outflow outflow;
  /// Under load, as the socket that has last taken data sees it. Votes wait in the same queues.
  alignas(kCacheLine) std::atomic<Duration> usual_round_trip;
  PathLimits paths;
  std::array<Links, kMaxNodes> links;
  std::array<LinkEvidence, kMaxNodes> link_evidence;
  std::array<LeastTime, kMaxNodes> round_trips;
  LeastTime send_time;  ///< What a vote takes its sender.
  /// Until when the network profile's rate limit holds the node's link.
  alignas(kCacheLine) std::atomic<Time> uplink_busy_until;
  alignas(kCacheLine) LinkCounts link_counts;
  LastCheckpoint checkpoint;
};

}  // namespace landfall
