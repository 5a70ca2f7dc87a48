#include "outages.hpp"

#include <algorithm>

namespace landfall::sim {
namespace {

using Type = Fault::Type;

constexpr Duration kHarmless = 2s;
/// The silence limit is "about 3 s".
constexpr Duration kFatal = 4s;
/// Nobody can count on being heard in a shorter gap between two faults.
constexpr Duration kShortestGap = 500ms;

/// Calls wait for a path between two nodes of which at least one is still heard.
bool is_lopsided(const Fault& fault) { return fault.type > Type::cut_node; }

}  // namespace

void Outages::add(const Fault& fault, Time now) {
  strikes_.push_back({fault, now});
  doomed_at_ = kNever;
  for (const Strike& strike : strikes_) {
    if (is_fatal(strike)) doomed_at_ = std::min(doomed_at_, last_heard(strike));
  }
}

bool Outages::touches(const Fault& fault, int node) const {
  if (fault.hits_only_rank()) return false;
  return node == node_of(fault) || (fault.is_partial() && node == fault.other);
}

bool Outages::touches_all_but(int spared) const {
  for (int node = 0; node < scenario_.nodes; ++node) {
    const auto is_struck = [&](const Strike& strike) { return touches(strike.fault, node); };
    if (node != spared && std::ranges::none_of(strikes_, is_struck)) return false;
  }
  return true;
}

/// Whether the two keep the same rank from being heard, or the same node from hearing.
bool Outages::silence_one_rank(const Fault& one, const Fault& other) const {
  if (one.is_partial() || other.is_partial() || node_of(one) != node_of(other)) return false;
  if (one.type == Type::cut_inbound || other.type == Type::cut_inbound) {
    return one.is_cut() && other.is_cut() && one.type != Type::cut_outbound &&
           other.type != Type::cut_outbound;
  }
  return !one.hits_only_rank() || !other.hits_only_rank() || one.rank == other.rank;
}

/// Faults at different nodes add up only with a dead path, or if they leave nobody to do the
/// hearing.
bool Outages::add_up(const Strike& one, const Strike& other) const {
  if (one.time > other.end() + kShortestGap || other.time > one.end() + kShortestGap) return false;
  if (!one.fault.is_cut() && !other.fault.is_cut()) return silence_one_rank(one.fault, other.fault);
  return is_lopsided(one.fault) || is_lopsided(other.fault) ||
         node_of(one.fault) == node_of(other.fault) || std::ssize(strikes_) >= scenario_.nodes;
}

bool Outages::is_grave(const Strike& strike) const {
  std::vector<const Strike*> chain = {&strike};
  for (std::size_t link = 0; link < chain.size(); ++link) {
    for (const Strike& other : strikes_) {
      if (std::ranges::count(chain, &other) == 0 && add_up(*chain[link], other))
        chain.push_back(&other);
    }
  }
  return std::ranges::max(chain, {}, &Strike::end)->end() -
             std::ranges::min(chain, {}, &Strike::time)->time >
         kHarmless;
}

Time Outages::last_heard(const Strike& strike) const {
  Time heard = strike.time;
  std::vector<const Fault*> chain = {&strike.fault};
  for (std::size_t later = strikes_.size(); later > 0; --later) {
    const Strike* other = &strikes_[later - 1];
    const auto has_same_victim = [&](const Fault* link) {
      return silence_one_rank(*link, other->fault);
    };
    if (other->time >= heard || other->end() <= heard ||
        !std::ranges::all_of(chain, has_same_victim))
      continue;
    heard = other->time;
    chain.push_back(&other->fault);
  }
  return heard;
}

bool Outages::is_fatal(const Strike& strike) const {
  if (strike.fault.is_partial() || (strike.fault.is_cut() && scenario_.nodes == 1)) return false;
  const Time heard = last_heard(strike);
  for (int rank = 0; rank < scenario_.ranks(); ++rank) {
    if (running_time(rank, heard, strike.end()) >= kFatal) return true;
  }
  return false;
}

bool Outages::is_stopped(int rank, Time time) const {
  bool rank_is = false;
  bool engine_is = false;
  for (const Strike& strike : strikes_) {
    const Fault& fault = strike.fault;
    if (time < strike.time || time >= strike.end() || fault.is_cut() || fault.only_lane ||
        fault.type == Type::abort_rank || node_of(fault) != scenario_.node_of[rank])
      continue;
    engine_is |= !fault.hits_only_rank();
    rank_is |= fault.hits_only_rank()
                   ? fault.rank == rank
                   : fault.type == Type::crash_node || fault.type == Type::pause_node;
  }
  return rank_is && engine_is;
}

Duration Outages::running_time(int rank, Time from, Time to) const {
  Duration ran{};
  while (from < to) {
    Time change = to;
    for (const Strike& strike : strikes_) {
      for (const Time time : {strike.time, strike.end()}) {
        if (time > from) change = std::min(change, time);
      }
    }
    if (!is_stopped(rank, from)) ran += change - from;
    from = change;
  }
  return ran;
}

}  // namespace landfall::sim
