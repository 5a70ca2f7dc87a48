#include "agreement/failure_detector.hpp"

#include <fmt/format.h>

#include "agreement/knomial.hpp"
#include "agreement/names.hpp"
#include "base/format.hpp"

namespace landfall {

FailureDetector::FailureDetector(const Node& node, Egress& egress, const Links& links, Time now)
    : node_(node), egress_(egress), links_(links), ranks_(node.ranks.size(), Pulse(now)) {
  for (const int neighbour : neighbours_of(node.index, node.job.nodes)) {
    neighbours_.push_back({neighbour, Silence(now), {}});
  }
}

bool FailureDetector::on_heartbeat(const Datagram& heartbeat, Time now) {
  const auto from = std::ranges::find(neighbours_, heartbeat.header.node, &Neighbour::node);
  Bytes leaving = heartbeat.payload;
  if (from == neighbours_.end() || leaving.size() > sizeof node_.status.leaving) return false;
  // A copy that the network delivers late says nothing about its sender now.
  if (heartbeat.header.number <= from->newest_heartbeat) return true;
  from->newest_heartbeat = heartbeat.header.number;
  from->silence.heard(now);
  for (auto* known = node_.status.leaving.data(); const auto word = take<std::uint64_t>(leaving);) {
    *known++ |= *word;
  }
  return true;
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
  for (int lane = 0; lane < node_.job.lanes; ++lane) {
    const auto silent = static_cast<int>(node_.status.threads[lane].silent_node.load());
    if (silent != 0) return blame_node(silent - 1, "has not answered full-size datagrams from");
  }
  return std::nullopt;
}

std::optional<Cause> FailureDetector::beat(Time now) {
  send_heartbeats();
  for (int local = 0; local < std::ssize(node_.ranks); ++local) {
    if (ranks_[local].look(node_.ranks[local].queues->beat.load(), now) < node_limit()) continue;
    return blame_rank(Code::rank_silent, local,
                      fmt::format("has been paused for {}", format_duration(node_limit())));
  }
  for (Neighbour& each : neighbours_) each.silent_for = each.silence.look(now);
  notice_isolation(now);
  for (const Neighbour& each : neighbours_) {
    if (each.silent_for >= node_limit()) return blame_node(each.node, "has been silent to");
  }
  const int silent = links_.silent_node(node_limit());
  if (silent >= 0) return blame_node(silent, "has not answered");
  return std::nullopt;
}

/// A cut that heals just at the limit lets one neighbour be heard before all paths have recovered.
/// The cut is still the cause then, and not the node at the end of the slowest path.
void FailureDetector::notice_isolation(Time now) {
  const auto is_unheard = [&](const Neighbour& each) {
    return each.silent_for > node_limit() * 3 / 4;
  };
  if (neighbours_.size() > 1 && std::ranges::all_of(neighbours_, is_unheard)) {
    isolated_until_ = now + node_limit() / 3;
  }
  is_isolated_ = now < isolated_until_;
}

/// Heartbeats also spread who is leaving, for ranks that would wait for them in another team.
void FailureDetector::send_heartbeats() {
  auto& leaving = node_.status.leaving;
  for (const LocalRank& local : node_.ranks) {
    if (local.queues->state.load() != RankState::leaving) continue;
    leaving[local.rank / 64] |= std::uint64_t{1} << local.rank % 64;
  }
  std::vector<std::uint64_t> words(leaving.begin(),
                                   leaving.begin() + divide_up(node_.job.ranks, 64));
  while (!words.empty() && words.back() == 0) words.pop_back();
  const Bytes payload = egress_.keep(std::as_bytes(std::span(words)));
  const Header header{.kind = Kind::heartbeat, .number = ++heartbeats_};
  for (const Neighbour& each : neighbours_) egress_.send(each.node, header, payload);
}

Cause FailureDetector::blame_rank(Code code, int local, std::string_view deed) const {
  const int rank = node_.ranks[local].rank;
  return {code, rank, node_.index,
          to_text(fmt::format("rank {} on node {} {}", rank, node_.index, deed))};
}

Cause FailureDetector::blame_node(int node, std::string_view deed) const {
  const int culprit = is_isolated_ ? node_.index : node;
  const std::string what = is_isolated_ ? "is cut off: it has heard no other node"
                                        : fmt::format("{} node {}", deed, node_.index);
  const char* advice =
      joined_ ? "" : ", so it is unreachable over UDP: check the interface and firewall";
  return {joined_ ? Code::node_silent : Code::startup, -1, culprit,
          to_text(fmt::format("{} {} for {}{}", name_node(node_.job, culprit), what,
                              format_duration(node_limit()), advice))};
}

}  // namespace landfall
