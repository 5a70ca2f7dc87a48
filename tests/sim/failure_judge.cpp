#include "failure_judge.hpp"

#include <bit>
#include <numeric>

namespace landfall::sim {
namespace {

using Type = Fault::Type;

// The figures of P4, P6 and P7.
constexpr Duration kErrorDeadline = 5s;
constexpr Duration kFatalGap = 4600ms;
constexpr Duration kFatalFault = 4s;
constexpr Duration kHarmless = 2s;
constexpr Duration kBeforeTheHalt = 1s;

/// A connection that waits asks its peer this often, so it may miss a shorter life of its link.
constexpr Duration kProbePeriod = 250ms;
/// What the job may queue on a network of steady speed.
constexpr Duration kShortQueue = 250ms;
/// The most by which an overload puts off the error for a dead link.
constexpr Duration kLongestOverload = 6500ms;
/// A path that takes this much carries the verdict.
constexpr int kVerdictMtu = 408;
constexpr Duration kSettling = 700ms;
constexpr Duration kAtOnce = 100ms;
/// Longer than any schedule's slowest step.
constexpr Duration kHang = 40s;

double seconds(Duration time) { return std::chrono::duration<double>(time).count(); }

/// The most from one node to another, between nodes at distances of a power of two.
int hops(int nodes) {
  return nodes <= 5 ? 1 : (std::bit_width(static_cast<unsigned>(nodes)) + 1) / 2;
}

bool names_node(const Cause& cause, int node) {
  return std::string_view(cause.message.data()).find(fmt::format("node {} ", node)) !=
         std::string_view::npos;
}

}  // namespace

void FailureJudge::on_fault(const Fault& fault) {
  stage_.trace("FAULT " + describe(fault));
  strikes_.push_back({fault, stage_.now()});
}

void FailureJudge::look_at(int node, const NodeStatus& status) {
  Fate& fate = fates_[node];
  if (status.halt.load() == 0) return;
  if (fate.halted == kNever) stage_.trace(fmt::format("node {} has halted", node));
  fate.halted = std::min(fate.halted, stage_.now());
  if (status.ending.load() != NodeStatus::Ending::none) on_engine_gone(node);
  fate.has_left = status.ending.load() == NodeStatus::Ending::left;
}

void FailureJudge::on_engine_gone(int node) {
  Fate& fate = fates_[node];
  fate.halted = std::min(fate.halted, stage_.now());
  fate.ended = std::min(fate.ended, stage_.now());
}

void FailureJudge::on_return(int rank, Instruction::Type type, Time began, bool job_is_over) {
  last_progress_ = stage_.now();
  if (errors_.empty()) last_before_error_ = last_progress_;
  if (!strikes_.empty()) returns_.push_back({rank, type, began, stage_.now(), job_is_over});
}

void FailureJudge::on_error(int rank, const Cause& cause, bool is_agreed) {
  stage_.trace(fmt::format("rank {} fails: {}; agreed: {}", rank, cause.message.data(), is_agreed));
  if (strikes_.empty() || stage_.scenario.must_succeed)
    throw Violation("P7: rank {} failed: {}", rank, cause.message.data());
  if (frozen_.contains(rank)) return;
  frozen_[rank] = hash_heap(rank);
  errors_.push_back({rank, cause, is_agreed, stage_.now()});
}

void FailureJudge::check_progress() const {
  if (stage_.now() - std::max(last_progress_, stage_.new_data_at) >
      kHang + stage_.scenario.longest_think + 30 * stage_.scenario.distance())
    report_hang();
}

void FailureJudge::report_hang() const {
  const bool is_harmless = std::ranges::all_of(strikes_, &Fault::is_harmless, &Strike::fault);
  throw Violation("{}: the job hangs since {:.6f} s", is_harmless ? "P7" : "P4",
                  last_progress_.time_since_epoch() / 1.0s);
}

void FailureJudge::on_end() {
  for (const auto& [rank, hash] : frozen_) {
    if (hash_heap(rank) == hash) continue;
    throw Violation("P4: something landed at rank {} after its error", rank);
  }
  if (strikes_.empty()) return;
  check_deadlines();
  if (errors_.empty()) return;
  const Hearing slow(stage_.scenario, strikes_, fates_, stage_.scenario.time_to_be_heard());
  check_patience(slow);
  for (const Failure& failure : errors_) check_blame(slow, failure);
}

/// Whether `fault` strikes the engine of `node`, or a path from or to it.
bool FailureJudge::touches(const Fault& fault, int node) const {
  if (fault.hits_only_rank()) return false;
  return node == node_of(fault.rank) || (fault.is_partial() && node == fault.other);
}

bool FailureJudge::may_miss_alarm(int node) const {
  const auto is_touched = [&](int each) {
    return std::ranges::any_of(strikes_, [&](const Strike& s) { return touches(s.fault, each); });
  };
  bool has_sender = false;
  for (int other = 0; other < std::ssize(fates_); ++other)
    has_sender |= other != node && fates_[other].halted != kNever && !is_touched(other);
  return !has_sender || is_touched(node);
}

bool FailureJudge::is_harmless() const {
  return errors_.empty() && std::ranges::all_of(strikes_, &Fault::is_harmless, &Strike::fault);
}

Time FailureJudge::first_alarm() const {
  Time first = kNever;
  for (const Fate& fate : fates_) {
    if (!fate.has_left) first = std::min(first, fate.halted);
  }
  return first;
}

/// P7: no alarm, unless a rank or engine has crashed, or a gap or a dead link has lasted over 2 s.
/// No call needs a link if the job has been at rest for that long.
void FailureJudge::check_patience(const Hearing& slow) const {
  const Time alarm = first_alarm();
  const bool needs_links = !stage_.rests.cover(alarm - kHarmless, alarm);
  const auto is_cause = [&](const Strike& strike) {
    return strike.time <= alarm && (strike.fault.type < Type::pause_rank ||
                                    (needs_links && is_dead_link(strike.fault, alarm)));
  };
  if (std::ranges::any_of(strikes_, is_cause) ||
      std::ranges::any_of(slow.gaps(), [&](const auto& gap) { return is_long(gap, alarm); }))
    return;
  throw Violation("P7: rank {} failed: {}", errors_[0].rank, errors_[0].cause.message.data());
}

/// Whether a gap of `slow` hearing had lasted for longer than P7 allows by `time`.
bool FailureJudge::is_long(const Hearing::Gap& gap, Time time) const {
  return std::min(gap.to - stage_.scenario.time_to_be_heard(), time) - gap.from > kHarmless;
}

bool FailureJudge::is_dead_link(const Fault& fault, Time time) const {
  if (!fault.is_partial()) return false;
  const Duration to_be_probed =
      std::min<Duration>(500ms, kProbePeriod + stage_.scenario.time_to_be_heard());
  const Hearing probing(stage_.scenario, strikes_, fates_, to_be_probed);
  return probing.longest_cut(node_of(fault.rank), fault.other, time + to_be_probed) >
         kHarmless + to_be_probed;
}

/// P4: the error says who was missed. After a single fault it names the victim.
void FailureJudge::check_blame(const Hearing& slow, const Failure& failure) const {
  const Cause& cause = failure.cause;
  bool is_true = false;
  for (const auto& [fault, time] : strikes_) {
    if (time > failure.time) continue;
    if (faults() == 1 || cause.code != Code::node_silent) {
      is_true |= names_victim(fault, failure);
    } else {
      is_true |= touches(fault, cause.node) && is_dead_link(fault, failure.time);
    }
  }
  if (faults() > 1 && cause.code == Code::node_silent) {
    is_true |= std::ranges::any_of(slow.gaps(), [&](const Hearing::Gap& gap) {
      return gap.subject == cause.node && is_long(gap, failure.time);
    });
  }
  if (cause.code == Code::node_silent && std::string_view(cause.message.data()).ends_with(" died"))
    is_true = std::ranges::any_of(strikes_, [&](const Strike& s) {
      return s.time <= failure.time && s.fault.type == Type::crash_engine &&
             node_of(s.fault.rank) == cause.node;
    });
  if (is_true && names_node(cause, cause.node)) return;
  throw Violation("P4: rank {} was given the wrong cause: {}", failure.rank, cause.message.data());
}

bool FailureJudge::names_victim(const Fault& fault, const Failure& failure) const {
  const Cause& cause = failure.cause;
  const int victim = node_of(fault.rank);
  const int observer = node_of(failure.rank);
  if (fault.hits_only_rank()) {
    const Code code = fault.type == Type::crash_rank   ? Code::rank_died
                      : fault.type == Type::abort_rank ? Code::rank_aborted
                                                       : Code::rank_silent;
    return cause.code == code && cause.rank == fault.rank && cause.node == victim;
  }
  if (cause.code == Code::engine_lost)
    return fault.stops_engine() && observer == victim && cause.node == victim;
  if (cause.code != Code::node_silent) return false;
  if (touches(fault, cause.node)) return true;
  // It is the others that are silent to the victim, and of two nodes each is all the others.
  return names_node(cause, victim) &&
         (observer == victim || (fault.is_cut() && stage_.scenario.nodes == 2));
}

/// P4: no call outlasts by 5 s the start of a gap of 4.6 s, or of a need for a dead link. The
/// delay of a queue is added to both figures. On a long path the verdict's own trips are added too.
void FailureJudge::check_deadlines() {
  const Scenario& scenario = stage_.scenario;
  std::vector<Strike> strikes = strikes_;
  for (Strike& strike : strikes) {
    // A fault strikes just after a move of the job, and what is on the wire still arrives.
    Duration in_flight = scenario.weather.delay + scenario.weather.jitter;
    if (touches(strike.fault, 0)) in_flight += stage_.longest_queue(strike.time, strike.time);
    if (!strike.fault.is_cut()) in_flight = {};
    const Duration later = std::min(in_flight + 1ns, strike.fault.length);
    strike.time += later;
    strike.fault.length -= later;
  }
  const Hearing hearing(scenario, strikes, fates_);
  Time for_all = doomed_by_one_fault();
  for (const Strike& link : strikes_) {
    if (!link.fault.is_partial() || scenario.must_succeed) continue;
    for_all = std::min({for_all, doomed_by_link(link, hearing), doomed_by_link_at_rest(link)});
  }
  std::vector<std::vector<int>> ranks_of(scenario.nodes);
  for (int rank = 0; rank < scenario.ranks(); ++rank) ranks_of[node_of(rank)].push_back(rank);
  std::vector<Time> starts(scenario.ranks(), for_all);
  for (const Hearing::Gap& gap : hearing.gaps()) {
    for (const int rank : ranks_of[gap.observer]) {
      if (gap.from < starts[rank] &&
          hearing.running_time(rank, gap.from, gap.to) >= kFatalGap + delay(gap.from, gap.to))
        starts[rank] = gap.from;
    }
  }

  std::string first_late;
  for (const Return& each : returns_) {
    if (starts[each.rank] >= each.ended || finds_error_waiting(each)) continue;
    // Leaving is committed by then, and only waits for its last acknowledgments.
    const bool shuts_down = each.type == Instruction::Type::await_end;
    const Time start = std::max(starts[each.rank], shuts_down ? each.began : Time{});
    // A rank that polls computes between its calls.
    const bool polls = each.type == Instruction::Type::poll && each.job_is_over;
    const Duration waited = hearing.running_time(
        each.rank, start,
        polls ? std::max(each.began, fates_[node_of(each.rank)].ended) : each.ended);
    slowest_error_ = std::max(slowest_error_, waited);
    const Duration due =
        std::max(scenario.errors_by,
                 kErrorDeadline + delay(starts[each.rank], each.ended) + time_for_verdict());
    if (waited <= due || !first_late.empty()) continue;
    first_late = fmt::format(
        "P4: rank {} had no error {:.2f} s after the silence that began at {:.2f} s, which is "
        "{:.2f} s late",
        each.rank, seconds(waited), seconds(start.time_since_epoch()), seconds(waited - due));
  }
  if (!first_late.empty())
    throw Violation("{}; the last took {:.2f} s", first_late, seconds(slowest_error_));
}

/// A known issue: on a long path the error waits for the last decisions to come, and to stop
/// coming. A dead link first takes a probe's round trip, and then an agreement around that link.
Duration FailureJudge::time_for_verdict() const {
  const Scenario& scenario = stage_.scenario;
  if (scenario.distance() == Duration{} || scenario.adds_delay_once) return {};
  const int trips = hops(scenario.nodes);
  const bool has_dead_link = std::ranges::any_of(strikes_, &Fault::is_partial, &Strike::fault);
  return 500ms + (has_dead_link ? 1 + 3 * (trips + 1) : 2 * trips) * scenario.distance();
}

Duration FailureJudge::delay(Time from, Time to) const {
  const Scenario& scenario = stage_.scenario;
  const int trips = scenario.adds_delay_once ? 1 : hops(scenario.nodes);
  return stage_.longest_queue(from, to) + trips * scenario.distance();
}

/// From then on the link kept losing datagrams until the alarm, or for too long to be harmless.
Time FailureJudge::when_needed(const Strike& link, const StretchesByLink& stretches) const {
  const auto needs = stretches.find(link.fault.link());
  if (needs == stretches.end()) return kNever;
  for (const auto& [began, ended] : needs->second) {
    const Time start = std::max(began, link.time);
    const bool is_last = !errors_.empty() && ended == needs->second.back().ended;
    if (ended >= start && (is_last || ended >= start + kFatalGap)) return start;
  }
  return kNever;
}

/// The 5 s are those in which both ends are heard. Another dead link puts nothing off, and a long
/// queue only for a bounded time.
Time FailureJudge::doomed_by_link(const Strike& link, const Hearing& hearing) const {
  Time start = when_needed(link, stage_.link_needs);
  if (start == kNever) return kNever;
  const Duration queue = stage_.longest_queue(start, first_alarm());
  // Each of the two waits for a probe's round trip.
  const Duration overload = queue > kShortQueue ? kLongestOverload + 4 * queue : Duration{};
  for (const Strike& other : strikes_) {
    if (!other.fault.is_partial() && other.time < start + overload + kErrorDeadline + queue)
      start = std::max(start, other.end());
  }
  // Several dead links may cut an end off, and its silence then has its own deadline.
  const auto await_ends = [&](const Hearing& each, Time before) {
    for (const Hearing::Gap& gap : each.gaps()) {
      if (touches(link.fault, gap.subject) &&
          gap.from < std::min(before, start + overload + kErrorDeadline + queue))
        start = std::max(start, std::min(gap.to, link.end()));
    }
  };
  await_ends(hearing, first_alarm());
  // Likewise if they do so before its alarm is out. The silence of its halt alone is no excuse.
  if (first_alarm() != kNever) {
    await_ends(Hearing(stage_.scenario, strikes_, std::vector<Fate>(fates_.size())),
               first_alarm() + stage_.scenario.time_to_be_heard());
  }
  start += overload;
  const Time last_loss = stage_.link_needs.at(link.fault.link()).back().ended;
  const bool lasts = link.end() >= start + kFatalGap + 2 * delay(start, start + kFatalGap);
  return lasts && (!errors_.empty() || last_loss >= start + kFatalGap) ? start : kNever;
}

/// Once the job has come to rest and its queues have drained, nothing but a fault puts it off.
Time FailureJudge::doomed_by_link_at_rest(const Strike& link) const {
  const auto needs = stage_.link_losses.find(link.fault.link());
  if (needs == stage_.link_losses.end() || errors_.empty()) return kNever;
  Time start = std::max({link.time, needs->second.front().began, last_before_error_});
  for (const auto& [began, ended] : stage_.port_waits) {
    if (ended - began > kShortQueue) start = std::max(start, ended);
  }
  const Duration deadline = kErrorDeadline + stage_.longest_queue(Time{}, kNever);
  for (const Strike& other : strikes_) {
    if (&other != &link && other.time < start + deadline) start = std::max(start, other.end());
  }
  return link.end() >= start + kFatalGap ? start : kNever;
}

/// With no queue, a single fault of 4 s is enough, and the 5 s also hold for a shorter one that
/// ends the job.
Time FailureJudge::doomed_by_one_fault() const {
  const auto& [fault, time] = strikes_[0];
  if (faults() != 1 || delay(time, first_alarm()) > kShortQueue ||
      stage_.scenario.distance() != Duration{})
    return kNever;
  if (fault.is_partial()) {
    Time needed = when_needed(strikes_[0], stage_.link_needs);
    if (needed == kNever) needed = when_needed(strikes_[0], stage_.link_losses);
    return errors_.empty() ? kNever : needed == kNever ? time : needed;
  }
  const bool cuts_nothing = fault.is_cut() && stage_.scenario.nodes == 1;
  // A job whose every rank is paused is suspended.
  const bool suspends = fault.type >= Type::pause_rank && stage_.scenario.nodes == 1 &&
                        (fault.type == Type::pause_node ||
                         (fault.type == Type::pause_rank && stage_.scenario.ranks() == 1));
  const bool is_fatal = fault.length >= kFatalFault && !cuts_nothing && !suspends;
  return is_fatal || !errors_.empty() ? time : kNever;
}

/// Only a rank that was computing or paused may find the error late, and then at once.
bool FailureJudge::finds_error_waiting(const Return& each) const {
  Time could_look = each.began;
  for (const Strike& strike : strikes_) {
    if (strike.fault.type == Type::pause_rank && strike.fault.rank == each.rank &&
        strike.time <= each.ended)
      could_look = std::max(could_look, strike.end());
  }
  return each.job_is_over &&
         (each.type == Instruction::Type::think || each.ended - could_look <= kAtOnce);
}

std::vector<int> FailureJudge::circles() const {
  const Time first_halt = std::ranges::min(fates_, {}, &Fate::halted).halted;
  // A cut drops datagrams as they set out, so its node misses them for as long as they travel.
  Time from = first_halt - kBeforeTheHalt - stage_.scenario.distance();
  // Beyond P6: where the verdict is quick, a single fault that was over well before the first node
  // ended splits nothing.
  if (faults() == 1 && stage_.scenario.distance() == Duration{} &&
      !stage_.scenario.has_slow_verdict)
    from = std::max(from, std::ranges::min(fates_, {}, &Fate::ended).ended - kSettling);
  std::vector<int> circles(stage_.scenario.ranks());
  for (int rank = 0; rank < std::ssize(circles); ++rank) {
    const int node = node_of(rank);
    for (const Strike& strike : strikes_) {
      if (strike.fault.type == Type::drop_large && strike.fault.mtu >= kVerdictMtu) continue;
      if (strike.fault.is_starvation) continue;
      if (touches(strike.fault, node) && strike.end() >= from && strike.time <= fates_[node].ended)
        circles[rank] = 1 + node;
    }
  }
  return circles;
}

std::vector<int> FailureJudge::agreed_circle() const {
  std::vector<int> circles(stage_.scenario.ranks());
  std::iota(circles.begin(), circles.end(), 1);
  for (const Failure& failure : errors_) {
    if (failure.is_agreed) circles[failure.rank] = 0;
  }
  return circles;
}

int FailureJudge::untouched_errors(bool is_agreed) const {
  const std::vector<int> circle_of = circles();
  return static_cast<int>(std::ranges::count_if(errors_, [&](const Failure& failure) {
    return circle_of[failure.rank] == 0 && failure.is_agreed == is_agreed;
  }));
}

std::size_t FailureJudge::hash_heap(int rank) const {
  const Bytes heap = heaps_.whole(rank).first(script_.heap_bytes).subspan(script_.first_area);
  return std::hash<std::string_view>()({reinterpret_cast<const char*>(heap.data()), heap.size()});
}

}  // namespace landfall::sim
