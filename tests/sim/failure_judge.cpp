#include "failure_judge.hpp"

namespace landfall::sim {
namespace {

constexpr Duration kErrorDeadline = 5s;
/// Longer than any schedule's slowest step.
constexpr Duration kHang = 40s;

}  // namespace

void FailureJudge::on_fault(const Fault& fault) {
  stage_.trace("FAULT " + describe(fault));
  strikes_.push_back({fault, stage_.now()});
}

bool FailureJudge::is_doomed() const {
  return std::ranges::any_of(strikes_,
                             [](const Strike& each) { return !each.fault.is_harmless(); });
}

/// The last fault or, for a rank that was itself stalled by it, the end of the stall.
Time FailureJudge::deadline_start(int rank) const {
  const std::vector<int>& node_of = stage_.scenario.node_of;
  Time start;
  for (const auto& [fault, time] : strikes_) {
    const bool here = node_of[fault.rank] == node_of[rank];
    // An engine that stays paused for longer is killed by its ranks.
    const bool paused = (fault.type == Fault::Type::pause_rank && fault.rank == rank) ||
                        (fault.type == Fault::Type::pause_node && here) ||
                        (fault.type == Fault::Type::pause_engine && here && fault.length < 3200ms);
    // An engine does not count its own stall as silence, and may be a fault's only witness.
    const bool stalls_witness = !fault.is_cut() && !fault.hits_only_rank() && fault.is_harmless() &&
                                fault.armed_by != Fault::kAlarm;
    start = std::max(start, paused || stalls_witness ? time + fault.length : time);
    // A broken link is a fault only once a call needs it.
    if (fault.is_partial()) start = std::max(start, last_progress_before_errors_);
  }
  return start;
}

void FailureJudge::on_return(int rank, Instruction::Type type, Time began) {
  const Time now = stage_.now();
  const bool must_have_ended = has_errors_ || std::ranges::any_of(strikes_, [](const Strike& each) {
                                 return !each.fault.is_partial() && each.fault.length >= 4s;
                               });
  if (must_have_ended && type != Instruction::Type::think && now - began > 1s) {
    // Leaving is committed by then, and only waits for its last acknowledgments.
    const bool shuts_down = type == Instruction::Type::await_end;
    const Duration waited = now - std::max(deadline_start(rank), shuts_down ? began : Time{});
    slowest_error_ = std::max(slowest_error_, waited);
    if (waited > kErrorDeadline) {
      throw Violation("P4: rank {} still waited {:.2f} s after the fault", rank, waited / 1.0s);
    }
  }
  last_progress_ = now;
  if (!has_errors_) last_progress_before_errors_ = now;
}

void FailureJudge::on_error(int rank, const Cause& cause) {
  stage_.trace(fmt::format("rank {} fails: {}", rank, cause.message.data()));
  if (!is_doomed()) throw Violation("P7: rank {} failed: {}", rank, cause.message.data());
  has_errors_ = true;
  check_blame(rank, cause);
  frozen_.emplace(rank, hash_heap(rank));
}

void FailureJudge::check_blame(int rank, const Cause& cause) const {
  const std::vector<int>& node_of = stage_.scenario.node_of;
  const bool explained = std::ranges::any_of(strikes_, [&](const Strike& strike) {
    const Fault& fault = strike.fault;
    const int node = node_of[fault.rank];

    const bool silent = cause.code == Code::node_silent || cause.code == Code::startup;

    if (fault.hits_only_rank()) {
      const Code code = fault.type == Fault::Type::crash_rank   ? Code::rank_died
                        : fault.type == Fault::Type::abort_rank ? Code::rank_aborted
                                                                : Code::rank_silent;
      return cause.code == code && cause.rank == fault.rank;
    }
    // To a node that is cut off or wakes late it is the others that are silent. They may hear it
    // say so,
    // if its cut heals just then or comes with another fault.
    if (node_of[rank] == node)
      return silent || (!fault.is_cut() && cause.code == Code::engine_lost);
    const bool may_mislead =
        fault.is_cut() && (fault.length < 4s || strikes_.size() > 1 || stage_.scenario.nodes == 2);
    return silent &&
           (cause.node == node || may_mislead || (fault.is_partial() && cause.node == fault.other));
  });
  if (explained) return;
  throw Violation("P4: rank {} was given the wrong cause: {}", rank, cause.message.data());
}

void FailureJudge::check_progress() const {
  if (stage_.now() - last_progress_ > kHang + stage_.scenario.longest_think) report_hang();
}

void FailureJudge::report_hang() const {
  throw Violation("{}: the job hangs since {:.6f} s", is_doomed() ? "P4" : "P7",
                  last_progress_.time_since_epoch() / 1.0s);
}

void FailureJudge::on_end() const {
  for (const auto& [rank, hash] : frozen_) {
    if (hash_heap(rank) == hash) continue;
    throw Violation("P4: something landed at rank {} after its error", rank);
  }
}

std::vector<bool> FailureJudge::in_touch() const {
  const std::vector<int>& node_of = stage_.scenario.node_of;
  std::vector<bool> bound(node_of.size(), true);
  for (const auto& [fault, time] : strikes_) {
    if (fault.hits_only_rank()) continue;
    for (std::size_t rank = 0; rank < bound.size(); ++rank) {
      const int node = node_of[rank];
      if (node == node_of[fault.rank] || (fault.is_partial() && node == fault.other))
        bound[rank] = false;
    }
  }
  return bound;
}

std::size_t FailureJudge::hash_heap(int rank) const {
  const Bytes heap = heaps_.whole(rank).first(script_.heap_bytes).subspan(script_.first_area);
  return std::hash<std::string_view>()({reinterpret_cast<const char*>(heap.data()), heap.size()});
}

}  // namespace landfall::sim
