#include "failure_judge.hpp"

namespace landfall::sim {
namespace {

constexpr Duration kErrorDeadline = 5s;
constexpr Duration kAtOnce = 100ms;
/// From the first alarm to the first error, with room for stalled threads.
constexpr Duration kSettling = 700ms;
/// Longer than any schedule's slowest step.
constexpr Duration kHang = 40s;

bool names_node(const Cause& cause, int node) {
  return std::string_view(cause.message.data()).find(fmt::format("node {} ", node)) !=
         std::string_view::npos;
}

}  // namespace

void FailureJudge::on_fault(const Fault& fault) {
  stage_.trace("FAULT " + describe(fault));
  outages_.add(fault, stage_.now());
}

bool FailureJudge::is_doomed() const {
  return std::ranges::any_of(outages_.strikes(),
                             [&](const Strike& each) { return outages_.is_grave(each); });
}

/// The link has lost something, and no call has returned since. Only its two ends can see that, so
/// time in which one of them did not run is left out.
Time FailureJudge::first_need(const Strike& link) const {
  const auto lost = stage_.link_needed_at.find(link.fault.rank);
  if (lost == stage_.link_needed_at.end()) return link.time;
  const Time first = std::max({link.time, lost->second, last_progress_before_errors_});
  Time need = first;
  Time paused_until;
  for (const Strike& strike : outages_.strikes()) {
    const Fault& fault = strike.fault;
    const bool pauses_an_end =
        !fault.is_cut() && outages_.touches(link.fault, stage_.scenario.node_of[fault.rank]);
    if (pauses_an_end && strike.time < need + 3s && strike.end() < first_error_)
      need += std::max(strike.end() - std::max({strike.time, first, paused_until}), Duration{});
    if (pauses_an_end) paused_until = std::max(paused_until, strike.end());
  }
  return need;
}

/// A pause or cut near the limit may alarm some nodes only. If this one keeps the alarm from `rank`
/// until they have ended, the rank sees only them fall silent.
bool FailureJudge::hides_only_alarm(const Strike& strike, int rank) const {
  const bool is_between = outages_.touches(strike.fault, first_failed_node_) ||
                          outages_.touches(strike.fault, stage_.scenario.node_of[rank]);
  return outages_.doomed_at() == kNever && is_between && strike.time <= first_error_ &&
         strike.end() >= first_error_ - kSettling / 2 &&
         std::ranges::none_of(outages_.strikes(), &Fault::is_partial, &Strike::fault);
}

/// When the victim was last heard. Nothing that happens afterwards moves it.
Time FailureJudge::victim_last_heard(int rank) const {
  if (!has_errors_) return outages_.doomed_at();
  // The job has ended, so one of the faults that could have gone either way was beyond the limit.
  Time start;
  for (const Strike& strike : outages_.strikes()) {
    if (strike.time > first_error_ ||
        !(outages_.is_grave(strike) || hides_only_alarm(strike, rank)))
      continue;
    // A dead link counts from when a call needs it.
    if (strike.fault.is_partial()) start = std::max(start, first_need(strike));
    start = std::max(start, outages_.last_heard(strike));
  }
  return std::min(start, outages_.doomed_at());
}

Time FailureJudge::woke_at(int rank) const {
  Time woke;
  for (const auto& [fault, time] : outages_.strikes()) {
    if (fault.type != Fault::Type::pause_rank || fault.rank != rank) continue;
    woke = std::max(woke, time + fault.length);
  }
  return woke;
}

void FailureJudge::on_return(int rank, Instruction::Type type, Time began, bool job_is_over) {
  const Time now = stage_.now();
  // Only a rank that was computing or paused may find the error late, and then at once.
  const bool finds_error = job_is_over && (type == Instruction::Type::think ||
                                           now - std::max(began, woke_at(rank)) <= kAtOnce);
  if (const Time start = victim_last_heard(rank); start != kNever && !finds_error) {
    // Leaving is committed by then, and only waits for its last acknowledgments.
    const bool shuts_down = type == Instruction::Type::await_end;
    const Duration waited =
        outages_.running_time(rank, std::max(start, shuts_down ? began : Time{}), now);
    slowest_error_ = std::max(slowest_error_, waited);
    if (waited > kErrorDeadline) {
      throw Violation("P4: rank {} had no error {:.2f} s after the fault", rank, waited / 1.0s);
    }
  }
  if (type == Instruction::Type::await_end) first_exit_ = std::min(first_exit_, now);
  last_progress_ = now;
  if (!has_errors_) last_progress_before_errors_ = now;
}

void FailureJudge::on_error(int rank, const Cause& cause) {
  stage_.trace(fmt::format("rank {} fails: {}", rank, cause.message.data()));
  if (!is_doomed()) throw Violation("P7: rank {} failed: {}", rank, cause.message.data());
  if (!std::exchange(has_errors_, true)) {
    first_error_ = stage_.now();
    first_failed_node_ = stage_.scenario.node_of[rank];
  }
  check_blame(rank, cause);
  frozen_.emplace(rank, hash_heap(rank));
}

bool FailureJudge::explains(const Strike& strike, int observer, const Cause& cause) const {
  const Fault& fault = strike.fault;
  const int victim = stage_.scenario.node_of[fault.rank];
  const int node = stage_.scenario.node_of[observer];
  // A short fault is the cause only where it kept the alarm of another from this node.
  if (!outages_.is_grave(strike) && !hides_only_alarm(strike, fault.rank) &&
      (cause.code == Code::engine_lost || !outages_.touches(fault, node)))
    return false;
  if (fault.hits_only_rank()) {
    // Only its own engine can name the rank, and another fault may keep that from being heard.
    if (cause.code == Code::node_silent && faults() > 1) return cause.node == victim;
    const Code code = fault.type == Fault::Type::crash_rank   ? Code::rank_died
                      : fault.type == Fault::Type::abort_rank ? Code::rank_aborted
                                                              : Code::rank_silent;
    return cause.code == code && cause.rank == fault.rank && cause.node == victim;
  }
  if (cause.code == Code::engine_lost)
    return !fault.is_cut() && node == victim && cause.node == victim;
  if (cause.code != Code::node_silent && cause.code != Code::startup) return false;
  if (outages_.touches(fault, cause.node)) return true;
  // The last node standing cannot tell that from a cut.
  if (names_node(cause, victim) && outages_.touches_all_but(cause.node)) return true;
  // To a node that is cut off or wakes late it is the others that are silent. They may hear it say
  // so, if it cannot tell that the cut is its own. It must then name itself too.
  const bool heals_unaware = fault.length < 4s && fault.type != Fault::Type::cut_node;
  const bool may_be_heard =
      faults() > 1 || (fault.is_cut() && (heals_unaware || stage_.scenario.nodes == 2));
  return (node == victim || may_be_heard) && names_node(cause, victim);
}

void FailureJudge::check_blame(int rank, const Cause& cause) const {
  const auto is_cause = [&](const Strike& strike) { return explains(strike, rank, cause); };
  if (std::ranges::any_of(outages_.strikes(), is_cause)) return;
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

/// A node whose ranks have all crashed settles without any error to show when.
bool FailureJudge::overlaps_crash(const Strike& strike) const {
  return std::ranges::any_of(outages_.strikes(), [&](const Strike& crash) {
    return crash.fault.type == Fault::Type::crash_rank &&
           (outages_.touches(strike.fault, stage_.scenario.node_of[crash.fault.rank]) ||
            stage_.scenario.nodes == 2) &&
           strike.end() > crash.time && strike.time < crash.time + kSettling;
  });
}

std::vector<int> FailureJudge::circles() const {
  const std::vector<int>& node_of = stage_.scenario.node_of;
  std::vector<int> circles(node_of.size());
  for (const auto& [fault, time] : outages_.strikes()) {
    // A fault that is over before the verdict settles excuses nothing, unless the others have gone.
    const Time end = time + fault.length;
    if (end < std::min(first_error_, first_exit_) - kSettling &&
        (fault.is_harmless() || end < first_exit_) && !overlaps_crash({fault, time}))
      continue;
    for (std::size_t rank = 0; rank < circles.size(); ++rank) {
      if (outages_.touches(fault, node_of[rank])) circles[rank] = 1 + node_of[rank];
    }
  }
  return circles;
}

std::size_t FailureJudge::hash_heap(int rank) const {
  const Bytes heap = heaps_.whole(rank).first(script_.heap_bytes).subspan(script_.first_area);
  return std::hash<std::string_view>()({reinterpret_cast<const char*>(heap.data()), heap.size()});
}

}  // namespace landfall::sim
