#include "failure/diagnosis.hpp"

#include <fmt/format.h>

#include "base/format.hpp"
#include "shm/fabric_config.hpp"
#include "shm/names.hpp"

namespace landfall {
namespace {

class Diagnosis {
 public:
  Diagnosis(const Node& node, const NodeLease& lease)
      : node_(node), lease_(lease), limit_(node.job.silence + lease.allowance()) {}

  std::optional<Cause> find_ended_rank() const {
    for (int local = 0; local < std::ssize(node_.ranks); ++local) {
      const RankQueues& queues = *node_.ranks[local].queues;
      if (queues.state.load() != RankState::aborted) continue;
      return blame_rank(Code::rank_aborted, node_.ranks[local].rank,
                        fmt::format("aborted: {}", queues.abort_reason.data()));
    }
    const int ended = static_cast<int>(node_.status.ended_local.load());
    if (ended == 0) return std::nullopt;
    return blame_rank(Code::rank_died, node_.ranks[ended - 1].rank,
                      "died, or exited without leaving");
  }

  std::optional<Cause> find_local_silence() const {
    if (const std::optional<int> local = lease_.vitals().paused_rank(lease_.clock(), limit_))
      return blame_pause(node_.ranks[*local].rank, limit_);
    const std::optional<int> lane = lease_.vitals().stuck_lane(limit_);
    if (!lane) return std::nullopt;
    return Cause{Code::node_silent, -1, node_.index,
                 to_text(fmt::format("lane {} of the engine of {} has been stuck for {}", *lane,
                                     name_node(node_.job, node_.index), format_duration(limit_)))};
  }

  std::optional<Cause> find_remote_silence() const {
    const Limits limits(node_.job.silence);
    const int self = node_.index;
    const int next = (self + 1) % node_.job.nodes;
    if (lease_.time_alone() >= node_.job.silence) return blame_solitude(next);
    if (const std::optional<int> lost = lease_.lost_in_start_up()) {
      return Cause{
          Code::node_silent, -1, *lost,
          to_text(fmt::format("{} has been silent to node {} for {}", name_node(node_.job, *lost),
                              self, format_duration(node_.job.silence)))};
    }
    const int stalest = lease_.stalest();
    const bool is_hearsay = lease_.age_while_heard(stalest) >= limits.hearsay;
    if (lease_.age(stalest) < limits.lease && !is_hearsay) return std::nullopt;
    if (const std::optional<Vitals::Pause> pause = lease_.pause_behind(stalest)) {
      return blame_pause(
          pause->rank, std::chrono::floor<std::chrono::milliseconds>(pause->until - pause->since));
    }
    // A proof that came through a queue runs out first, but says nothing against its node.
    if (lease_.time_alone() + lease_.queue() > limits.harmless && !lease_.vitals().is_hearing() &&
        lease_.age_while_heard(stalest) <= limits.harmless)
      return blame_solitude(next);
    // A stall of this engine ages every proof, and says nothing against the oldest.
    const Duration stall = std::min(lease_.vitals().last_stall(), lease_.age(self));
    if (stalest != self && (is_hearsay || stall <= limits.harmless))
      return blame_node(stalest, "has been silent to node {}", self);
    return blame_node(self, "has gone unheard, in whole or in part, by node {}", next);
  }

  std::optional<Cause> find_dead_link() const {
    for (const Vitals::Wait& wait : lease_.vitals().waits()) {
      if (!lease_.shows_dead_link(wait, limit_)) continue;
      if (wait.is_on_fabric) return blame_fabric(wait.node);
      return blame_node(wait.node, "has not answered full-size datagrams from node {}",
                        node_.index);
    }
    return std::nullopt;
  }

  std::optional<Cause> find_lost_alarm() const {
    const std::optional<int> halted = lease_.halted_node();
    if (!halted) return std::nullopt;
    return Cause{
        Code::node_silent, -1, *halted,
        to_text(fmt::format("{} has ended the job, and only its smallest datagrams reach node {}",
                            name_node(node_.job, *halted), node_.index))};
  }

 private:
  Cause blame_rank(Code code, int rank, std::string_view deed) const {
    const int node = node_.job.places[rank].node;
    return {code, rank, node, to_text(fmt::format("rank {} on node {} {}", rank, node, deed))};
  }

  Cause blame_solitude(int next) const {
    if (node_.job.nodes == 2) return blame_node(next, "has been silent to node {}", node_.index);
    return blame_node(node_.index, "is cut off: it has heard neither node {} nor any other", next);
  }

  Cause blame_fabric(int node) const {
    if (const std::optional<Cause> failed = node_.status.failed_write.get();
        failed && failed->node == node)
      return *failed;
    return {
        Code::node_silent, -1, node,
        to_text(fmt::format(
            "{} has not answered node {} on the fabric for {}, though its heartbeats arrive",
            name_node(node_.job, node), node_.index, format_duration(limit_ + kCardsPatience)))};
  }

  Cause blame_pause(int rank, Duration length) const {
    return blame_rank(Code::rank_silent, rank,
                      fmt::format("has been paused for {}", format_duration(length)));
  }

  Cause blame_node(int node, fmt::format_string<int&> deed, int witness) const {
    const bool has_started = lease_.allowance() == Duration{};
    const char* advice =
        has_started ? "" : ", so it is unreachable over UDP: check the interface and firewall";
    return {has_started ? Code::node_silent : Code::startup, -1, node,
            to_text(fmt::format("{} {} for {}{}", name_node(node_.job, node),
                                fmt::format(deed, witness), format_duration(limit_), advice))};
  }

  const Node& node_;
  const NodeLease& lease_;
  Duration limit_;
};

}  // namespace

Cause blame_dead_engine(const JobMap& job, int node) {
  return {Code::engine_lost, -1, node,
          to_text(fmt::format("the engine of {} died", name_node(job, node)))};
}

std::optional<Cause> diagnose(const Node& node, const NodeLease& lease) {
  const Diagnosis diagnosis(node, lease);
  for (const auto find :
       {&Diagnosis::find_ended_rank, &Diagnosis::find_local_silence,
        &Diagnosis::find_remote_silence, &Diagnosis::find_dead_link, &Diagnosis::find_lost_alarm}) {
    if (std::optional<Cause> cause = (diagnosis.*find)()) return cause;
  }
  return std::nullopt;
}

}  // namespace landfall
