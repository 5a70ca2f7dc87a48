#include "failure/failure_detector.hpp"

#include <fmt/format.h>

#include "base/format.hpp"
#include "failure/neighbours.hpp"
#include "shm/names.hpp"

namespace landfall {
namespace {

// A heartbeat holds the readings of the nodes from Header::offset on or, with this offset, a bit
// for each rank that is leaving. Header::source says for how many ticks its receiver has gone
// unheard, and Header::demand is Overload::hops().
constexpr std::uint64_t kLeavingRanks = kMaxNodes;
/// A heartbeat's flag: its sender has just come out of a stall.
constexpr std::uint8_t kJustWoke = 1;
/// That stall was longer than any harmless one.
constexpr std::uint8_t kOverslept = 2;
constexpr std::size_t kReadingsPerHeartbeat = max_payload(kSmallestMtu) / sizeof(Gossip::Reading);

/// A few heartbeats in a row may be lost in any weather.
constexpr Duration kShortestCut = 5 * kBeatPeriod;
/// After a stall of the engine, its lanes and ranks may need this long to run too.
constexpr Duration kWaking = kBeatPeriod * 3 / 2;

}  // namespace

FailureDetector::FailureDetector(const Node& node, Egress& egress, Time now)
    : node_(node),
      egress_(egress),
      limits_(node.job.silence),
      uptime_(now),
      gossip_(node.job, node.index, now),
      overload_(node.ranks.size() + node.job.lanes, now),
      in_touch_(node.job.nodes, Uptime(now)),
      pulses_(node.ranks.size(), Pulse(now)),
      ranks_(node.ranks.size(), {now, now}),
      lanes_(node.job.lanes, {now, now}),
      looked_at_(now),
      heard_us_(now) {
  for (const int neighbour : neighbours_of(node.index, node.job.nodes)) {
    neighbours_.push_back({neighbour, now, now});
  }
}

bool FailureDetector::on_heartbeat(const Datagram& heartbeat, Time now) {
  const auto from = std::ranges::find(neighbours_, heartbeat.header.node, &Neighbour::node);
  if (from == neighbours_.end()) return false;
  Bytes payload = heartbeat.payload;
  const std::uint64_t first = heartbeat.header.offset;
  if (first == kLeavingRanks) {
    if (payload.size() > sizeof node_.status.leaving) return false;
    for (auto* known = node_.status.leaving.data();
         const auto word = take<std::uint64_t>(payload);) {
      *known++ |= *word;
    }
    return true;
  }
  const std::size_t nodes = node_.job.nodes;
  if (first > nodes || payload.size() > (nodes - first) * sizeof(Gossip::Reading)) return false;
  // We may have taken its silence for a cut of our own.
  if ((heartbeat.header.flags & kOverslept) != 0 && uptime_.since(heard(*from)) >= node_limit())
    overslept_ = from->node;
  for (int node = static_cast<int>(first); const auto reading = take<Gossip::Reading>(payload);) {
    gossip_.merge(node++, *reading, now);
  }
  // A copy that the network delivers late says nothing about its sender now.
  if (heartbeat.header.number > from->newest_heartbeat) {
    from->newest_heartbeat = heartbeat.header.number;
    if (now - from->heard > kLongestGap) from->back_at = now;
    // It may have waited in the socket for as long as the engine was stalled.
    from->heard = now - looked_at_ > kLongestGap ? looked_at_ : now;
    const Time heard_us = from->heard - heartbeat.header.source * limits_.tick;
    // One that has only just come back has had no chance to hear us, and takes back no excuse.
    const Time excused = now - from->back_at > kShortestCut ? Time::min() : from->heard_us;
    from->heard_us = std::max(excused, std::min(heard_us, looked_at_));
    from->misses_us = from->heard - heard_us > kShortestCut;
    overload_.on_news(heartbeat.header.demand);
    if ((heartbeat.header.flags & kJustWoke) != 0) neighbour_woke_at_ = now;
  }
  return true;
}

void FailureDetector::on_joined(Time now) {
  const Duration allowance = node_limit() - node_.job.silence;
  joined_ = true;
  gossip_.forgive(allowance, now);
  for (Neighbour& each : neighbours_) each.heard_us = std::min(each.heard_us + allowance, now);
  heard_us_ = std::min(heard_us_ + allowance, now);
  cut_.begin += allowance;
}

std::optional<Cause> FailureDetector::announced_failure() const {
  for (int local = 0; local < std::ssize(node_.ranks); ++local) {
    const RankQueues& queues = *node_.ranks[local].queues;
    if (queues.state.load() != RankState::aborted) continue;
    return blame_rank(Code::rank_aborted, local,
                      fmt::format("aborted: {}", queues.abort_reason.data()));
  }
  if (const int ended = static_cast<int>(node_.status.ended_local.load()); ended != 0) {
    return blame_rank(Code::rank_died, ended - 1, "died, or exited without leaving");
  }
  return std::nullopt;
}

std::optional<Cause> FailureDetector::beat(Time now) {
  notice_outages(now);
  gossip_.beat(look_at_own_node(now), now);
  for (int node = 0; node < node_.job.nodes; ++node) {
    if (now - gossip_.heard(node) < node_.job.silence / 6 && overload_.hops() == 0)
      in_touch_[node].advance(now, {});
    in_touch_[node].forget_before(now - 3 * node_limit());
  }
  send_heartbeats();
  notice_isolation(now);
  is_isolated_ = is_isolated_ && !overslept_;
  uptime_.forget_before(gossip_.heard(gossip_.stalest()) - node_limit());

  if (overslept_) return blame_node(*overslept_, "has been silent to");
  if (now - stall_.end < kWaking) return std::nullopt;
  // After a stall, what others said may have found no room in the socket. If it hears none of them
  // it has nobody to settle with either, and can leave the deadline to its ranks.
  const bool is_back = heard_us_ >= stall_.end || now - stall_.end >= node_limit();
  const std::optional<Cause> cause = find_local_silence();
  return cause || !is_back || is_out_of_touch(now) ? cause : find_remote_silence();
}

void FailureDetector::show_beat(Time now, std::optional<Time> left_at) {
  int stalest = gossip_.stalest();
  Time heard_at = std::min(gossip_.heard(stalest), gossip_.echoed());
  if (now - gossip_.heard(stalest) < (now - heard_at) / 2) stalest = node_.index;
  for (const Neighbour& each : neighbours_) {
    // Ranks never take an age back, so they are told before it is clear that a neighbour misses us.
    const bool is_current = each.misses_us || now - each.heard < 2 * kBeatPeriod;
    if (!is_current || each.heard_us >= heard_at) continue;
    stalest = each.node;
    heard_at = each.heard_us;
  }
  const Duration age = now - heard_at - (node_limit() - node_.job.silence);
  // Nobody's silence matters once all are leaving, but the ranks must not wait for ever either.
  const std::int64_t ticks = (left_at ? now - *left_at : age) / limits_.tick;
  // The ranks leave out a stall of the whole node, and a verdict that is hurried may differ.
  const Duration stalled = looked_at_ - heard_at - uptime_.since(heard_at);
  is_overdue_ =
      now - stall_.end > limits_.settling && age - stalled >= limits_.last_resort - 3 * kBeatPeriod;
  node_.status.beat.store(
      {static_cast<std::uint16_t>(node_.status.beat.load().count + 1),
       static_cast<std::uint16_t>(stalest),
       static_cast<std::uint32_t>(std::clamp<std::int64_t>(ticks, 0, UINT32_MAX))});
}

void FailureDetector::notice_outages(Time now) {
  if (now - looked_at_ > kLongestGap) stall_ = {looked_at_, now};
  looked_at_ = now;

  const Time heard_before = heard_us_;
  if (neighbours_.empty()) heard_us_ = now;
  for (const Neighbour& each : neighbours_) heard_us_ = std::max(heard_us_, each.heard_us);
  if (heard_us_ - heard_before > kShortestCut) cut_ = {heard_before, now};
  // What we sent to a neighbour that was stalled has waited in its socket.
  if (neighbour_woke_at_ > cut_.end - kShortestCut && neighbour_woke_at_ < cut_.end + kShortestCut)
    cut_ = {};

  // One that missed us only since our own outage may have begun one of its own, as we came back.
  for (const Outage& outage : {stall_, cut_}) {
    if (heard_us_ < outage.end) continue;
    for (Neighbour& each : neighbours_) {
      if (each.heard_us > outage.begin - 2 * kLongestGap && each.heard < outage.end + kLongestGap)
        each.heard_us = std::max(each.heard_us, outage.end);
    }
  }
}

const FailureDetector::Neighbour* FailureDetector::deafest() const {
  const Neighbour* deafest = nullptr;
  for (const Neighbour& each : neighbours_) {
    if (each.misses_us && (deafest == nullptr || each.heard_us < deafest->heard_us))
      deafest = &each;
  }
  return deafest;
}

/// One that others still hear is only behind a dead link, which may never be needed.
Time FailureDetector::heard(const Neighbour& neighbour) const {
  return std::max(neighbour.heard, gossip_.heard(neighbour.node));
}

/// A part that stopped while something else kept it unheard has not been heard since before that.
/// A rank depends on the lanes, and they on it, but no rank depends on another.
void FailureDetector::look_at(Part& part, Time alive_at, Outage& of_its_kind,
                              const Outage& of_other_kind) {
  if (alive_at != part.alive_at) {
    if (alive_at - part.alive_at > kShortestCut) of_its_kind = {part.heard, looked_at_};
    part = {alive_at, alive_at};
  }
  if (looked_at_ - alive_at <= kLongestGap) return;
  part.heard = backdate(part.heard, of_other_kind);
}

Time FailureDetector::backdate(Time heard, const Outage& of_other_kind) const {
  return cut_.backdate(stall_.backdate(of_other_kind.backdate(heard)));
}

/// Returns when the node was last whole.
Time FailureDetector::look_at_own_node(Time now) {
  for (int lane = 0; lane < node_.job.lanes; ++lane) {
    const ThreadStatus& thread = node_.status.threads[lane];
    const Time ran_at =
        std::clamp(thread.ran_at.load(std::memory_order_relaxed), lanes_[lane].alive_at, now);
    look_at(lanes_[lane], ran_at, lane_stall_, rank_stall_);
    overload_.look(ranks_.size() + lane, thread.counts, ran_at, now);
  }
  Duration ranks_ran{};
  for (int local = 0; local < std::ssize(ranks_); ++local) {
    const RankQueues& queues = *node_.ranks[local].queues;
    Pulse& pulse = pulses_[local];
    ranks_ran = std::max(ranks_ran, pulse.look(queues.beat.load(), now));
    look_at(ranks_[local], pulse.heard(), rank_stall_, lane_stall_);
    overload_.look(local, queues.counts, pulse.heard(), now);
  }
  uptime_.advance(now, ranks_ran);
  // A rank may have come back only now.
  for (Part& lane : lanes_) look_at(lane, lane.alive_at, lane_stall_, rank_stall_);
  overload_.beat();

  // A reading cannot be taken back, so each part must first have run since the last outage.
  Time whole_at = std::min(backdate(std::ranges::min(ranks_, {}, &Part::heard).heard, lane_stall_),
                           backdate(std::ranges::min(lanes_, {}, &Part::heard).heard, rank_stall_));
  if (overload_.hops() != 0) return whole_at;
  // Otherwise a node that is deaf would seem whole, and so would one just back from a cut.
  if (neighbours_.size() > 1) whole_at = std::min(whole_at, heard_us_ + 2 * kBeatPeriod);
  // A channel that has no answer counts against the node, unless its peer is missed by everybody.
  for (const Unanswered& wait : waits()) {
    if (now - gossip_.heard(wait.node) < node_.job.silence / 4)
      whole_at = std::min(whole_at, wait.since);
  }
  return whole_at;
}

/// The longest of each rank and lane that runs, and so can read an answer.
std::vector<Unanswered> FailureDetector::waits() const {
  std::vector<Unanswered> waits;
  for (int local = 0; local < std::ssize(ranks_); ++local) {
    const PathSilence silence = node_.ranks[local].queues->longest_silence.load();
    const Time alive_at = ranks_[local].alive_at;
    if (silence.milliseconds != 0 && looked_at_ - alive_at <= kLongestGap)
      waits.push_back({alive_at - silence.length(), node_.job.places[silence.peer].node});
  }
  for (int lane = 0; lane < node_.job.lanes; ++lane) {
    if (looked_at_ - lanes_[lane].alive_at > kLongestGap) continue;
    waits.push_back(node_.status.threads[lane].longest_wait.get());
  }
  std::erase_if(waits, [](const Unanswered& wait) { return wait.since == Time{}; });
  return waits;
}

std::optional<Cause> FailureDetector::find_local_silence() const {
  for (int local = 0; local < std::ssize(ranks_); ++local) {
    if (uptime_.since(ranks_[local].heard) < node_limit()) continue;
    return blame_rank(Code::rank_silent, local,
                      fmt::format("has been paused for {}", format_duration(node_limit())));
  }
  for (int lane = 0; lane < node_.job.lanes; ++lane) {
    if (uptime_.since(lanes_[lane].heard) < node_limit()) continue;
    return Cause{
        Code::node_silent, -1, node_.index,
        to_text(fmt::format("lane {} of the engine of {} has been stuck for {}", lane,
                            name_node(node_.job, node_.index), format_duration(node_limit())))};
  }
  return std::nullopt;
}

/// Such a node may only have missed somebody's return. It waits for its own limit, or for news.
bool FailureDetector::is_out_of_touch(Time now) {
  if (neighbours_.size() < 2) return false;
  const Duration alone = uptime_.since(std::ranges::max(neighbours_, {}, &Neighbour::heard).heard);
  if (alone > kShortestCut) alone_at_ = now;
  // One stray heartbeat does not end that.
  return alone < node_limit() && now - alone_at_ < kShortestCut + 2 * kBeatPeriod;
}

std::optional<Cause> FailureDetector::find_remote_silence() const {
  for (const Neighbour& each : neighbours_) {
    if (uptime_.since(heard(each)) >= node_limit())
      return blame_node(each.node, "has been silent to");
  }
  // Short outages of its two ends, one after the other, do not make a link dead.
  for (const auto& [since, peer] : waits()) {
    if (uptime_.since(since) >= node_limit() &&
        in_touch_[peer].since(since) >= node_limit() * 3 / 4)
      return blame_node(peer, "has not answered full-size datagrams from");
  }
  const int stalest = gossip_.stalest();
  const Duration limit = node_limit() - node_.job.silence + limits_.hearsay;
  const Neighbour* deaf = deafest();
  const Duration deaf_for = deaf == nullptr ? Duration{} : uptime_.since(deaf->heard_us);
  if (std::max(deaf_for, uptime_.since(gossip_.heard(stalest))) < limit) return std::nullopt;
  // Those that wait for a deaf node seem stale too.
  if (deaf != nullptr && deaf_for > node_limit() * 3 / 4)
    return blame_node(deaf->node, "has not heard");
  return blame_node(stalest, "has gone unheard, in whole or in part, by");
}

/// A cut that heals just at the limit lets one neighbour be heard before all paths have recovered.
/// The cut is still the cause then, and not the node at the end of the slowest path.
void FailureDetector::notice_isolation(Time now) {
  const auto is_unheard = [&](const Neighbour& each) {
    return uptime_.since(each.heard) > node_limit() * 3 / 4;
  };
  if (neighbours_.size() > 1 && std::ranges::all_of(neighbours_, is_unheard)) {
    isolated_until_ = now + node_limit() / 3;
  }
  is_isolated_ = now < isolated_until_;
}

/// Heartbeats also spread who is leaving, for ranks that would wait for them in another team.
void FailureDetector::send_heartbeats() {
  const std::span<const Gossip::Reading> readings = gossip_.readings();
  for (std::size_t first = 0; first < readings.size(); first += kReadingsPerHeartbeat) {
    const std::size_t count = std::min(kReadingsPerHeartbeat, readings.size() - first);
    send_to_neighbours({.offset = first}, std::as_bytes(readings.subspan(first, count)));
  }

  auto& leaving = node_.status.leaving;
  for (const LocalRank& local : node_.ranks) {
    if (local.queues->state.load() != RankState::leaving) continue;
    leaving[local.rank / 64] |= std::uint64_t{1} << local.rank % 64;
  }
  std::vector<std::uint64_t> words(leaving.begin(),
                                   leaving.begin() + divide_up(node_.job.ranks, 64));
  while (!words.empty() && words.back() == 0) words.pop_back();
  if (!words.empty())
    send_to_neighbours({.offset = kLeavingRanks}, std::as_bytes(std::span(words)));
}

void FailureDetector::send_to_neighbours(Header header, Bytes payload) {
  header.kind = Kind::heartbeat;
  header.number = ++heartbeats_;
  header.demand = overload_.hops();
  header.flags = looked_at_ - stall_.end < kShortestCut ? kJustWoke : 0;
  if (header.flags != 0 && stall_.end - stall_.begin >= node_limit()) header.flags |= kOverslept;
  const Bytes kept = egress_.keep(payload);
  for (const Neighbour& each : neighbours_) {
    header.source = static_cast<std::uint32_t>((looked_at_ - heard(each)) / limits_.tick);
    egress_.send(each.node, header, kept);
  }
}

Cause FailureDetector::blame_rank(Code code, int local, std::string_view deed) const {
  const int rank = node_.ranks[local].rank;
  return {code, rank, node_.index,
          to_text(fmt::format("rank {} on node {} {}", rank, node_.index, deed))};
}

Cause FailureDetector::blame_node(int node, std::string_view deed) const {
  const int culprit = is_isolated_ ? node_.index : node;
  const std::string what =
      is_isolated_ ? fmt::format("is cut off: it has heard neither node {} nor any other", node)
                   : fmt::format("{} node {}", deed, node_.index);
  const char* advice =
      joined_ ? "" : ", so it is unreachable over UDP: check the interface and firewall";
  return {joined_ ? Code::node_silent : Code::startup, -1, culprit,
          to_text(fmt::format("{} {} for {}{}", name_node(node_.job, culprit), what,
                              format_duration(node_limit()), advice))};
}

}  // namespace landfall
