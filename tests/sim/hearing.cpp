#include "hearing.hpp"

#include <algorithm>
#include <set>
#include <unordered_map>
#include <utility>

namespace landfall::sim {
namespace {

void keep_newer(std::vector<Time>& times, const std::vector<Time>& others) {
  std::ranges::transform(times, others, times.begin(), std::ranges::max);
}

}  // namespace

Hearing::Hearing(const Scenario& scenario, const std::vector<Strike>& strikes,
                 const std::vector<Fate>& fates, Duration longer)
    : scenario_(scenario),
      excuses_leavers_(longer != Duration{}),
      signs_(scenario.ranks()),
      known_(scenario.nodes, std::vector<Time>(scenario.nodes)),
      judged_(known_) {
  std::set<Time> times = {Time{}, kNever};
  for (const Strike& strike : strikes) times.insert({strike.time, strike.end() + longer});
  for (const Fate& fate : fates) times.insert({fate.halted, fate.ended});
  for (auto time = times.begin(); *time != kNever; ++time) {
    Phase& phase = phases_.emplace_back(Phase{*time, *std::next(time), {}, {}, {}, {}});
    for (const Strike& strike : strikes) {
      if (strike.time <= *time && *time < strike.end() + longer)
        phase.faults.push_back(strike.fault);
    }
    play(phase, fates);
  }
  for (std::vector<Time>& row : known_) std::ranges::fill(row, kNever);
  look_for_gaps(kNever, true);
}

void Hearing::play(Phase& phase, const std::vector<Fate>& fates) {
  const std::vector<int>& node_of = scenario_.node_of;
  Nodes& engines = phase.engines;
  Nodes whole_engines;
  for (int node = 0; node < scenario_.nodes; ++node) {
    const bool is_excused = excuses_leavers_ && fates[node].has_left;
    engines[node] = is_excused || phase.begin < fates[node].ended;
    whole_engines[node] = is_excused || phase.begin < fates[node].halted;
  }
  std::vector<bool> runs(node_of.size(), true);
  Nodes with_running_rank;
  for (const Fault& fault : phase.faults) {
    const int victim = node_of[fault.rank];
    if (fault.stops_engine()) whole_engines.reset(victim);
    if (fault.stops_engine() && !fault.only_lane) engines.reset(victim);
    for (int rank = 0; rank < scenario_.ranks(); ++rank)
      runs[rank] = runs[rank] && !fault.stops(rank, node_of);
  }
  for (int rank = 0; rank < scenario_.ranks(); ++rank) {
    if (runs[rank]) with_running_rank.set(node_of[rank]);
  }

  const std::vector<Nodes> upstream = find_upstream(phase, engines);
  for (int node = 0; node < scenario_.nodes; ++node) {
    phase.hearers[node] =
        engines[node] && (scenario_.nodes == 1 || Nodes(upstream[node]).reset(node).any());
  }
  for (const Time now : {phase.begin, phase.end}) {
    for (int node = 0; node < scenario_.nodes; ++node) known_[node][node] = kNever;
    for (int rank = 0; rank < scenario_.ranks(); ++rank) {
      const int node = node_of[rank];
      if (runs[rank] && whole_engines[node] && phase.hearers[node]) signs_[rank] = now;
      known_[node][node] = std::min(known_[node][node], signs_[rank]);
    }
    spread(upstream, now, now == phase.begin);
  }
  for (int rank = 0; rank < scenario_.ranks(); ++rank) {
    const int node = node_of[rank];
    const bool has_word = (Nodes(upstream[node]).set(node) & with_running_rank).any();
    phase.is_watching.push_back(runs[rank] || (engines[node] && has_word));
  }
}

/// By node: those from which running engines and working links lead to it.
std::vector<Hearing::Nodes> Hearing::find_upstream(const Phase& phase, const Nodes& engines) const {
  std::vector<Nodes> upstream(scenario_.nodes, engines);
  for (const Fault& fault : phase.faults) {
    for (int to = 0; fault.is_cut() && to < scenario_.nodes; ++to) {
      for (int from = 0; from < scenario_.nodes; ++from) {
        if (fault.drops(from, to, false, scenario_.node_of)) upstream[to].reset(from);
      }
    }
  }
  for (int relay = 0; relay < scenario_.nodes; ++relay) {
    for (Nodes& sources : upstream) {
      if (sources[relay]) sources |= upstream[relay];
    }
  }
  return upstream;
}

void Hearing::spread(const std::vector<Nodes>& upstream, Time now, bool ends_gaps) {
  std::unordered_map<Nodes, std::vector<Time>> newest;
  for (const Nodes& sources : upstream) {
    const auto [entry, is_new] = newest.try_emplace(sources, scenario_.nodes);
    for (int from = 0; is_new && from < scenario_.nodes; ++from) {
      if (sources[from]) keep_newer(entry->second, known_[from]);
    }
  }
  for (int node = 0; node < scenario_.nodes; ++node)
    keep_newer(known_[node], newest.at(upstream[node]));
  look_for_gaps(now, ends_gaps);
}

/// Within a phase what is heard at all is heard without a gap.
void Hearing::look_for_gaps(Time now, bool ends_gaps) {
  for (int observer = 0; observer < scenario_.nodes; ++observer) {
    for (int subject = 0; subject < scenario_.nodes; ++subject) {
      Time newest = known_[observer][subject];
      if (observer == subject && scenario_.nodes != 1) {
        newest = {};
        for (int other = 0; other < scenario_.nodes; ++other) {
          if (other != subject) newest = std::max(newest, known_[other][subject]);
        }
      }
      const Time old = std::exchange(judged_[observer][subject], newest);
      if (ends_gaps && newest > old && now > old) gaps_.push_back({observer, subject, old, now});
    }
  }
}

Duration Hearing::running_time(int rank, Time from, Time to) const {
  Duration ran{};
  Duration in_doubt{};
  for (const Phase& phase : phases_) {
    const Duration part =
        std::max(std::min(to, phase.end) - std::max(from, phase.begin), Duration{});
    const int node = scenario_.node_of[rank];
    if (phase.is_watching[rank]) {
      ran += part;
    } else if (phase.engines[node]) {
      in_doubt += part;
    }
    if (part != Duration{} && phase.hearers[node]) in_doubt = {};
  }
  return ran + std::min<Duration>(in_doubt, 2s);
}

Duration Hearing::longest_cut(int one, int other, Time until) const {
  Duration longest{};
  Time since;
  for (const Phase& phase : phases_) {
    const bool is_cut = std::ranges::any_of(phase.faults, [&](const Fault& fault) {
      return fault.drops(one, other, true, scenario_.node_of) ||
             fault.drops(other, one, true, scenario_.node_of);
    });
    if (!is_cut) since = phase.end;
    if (is_cut) longest = std::max(longest, std::min(phase.end, until) - since);
  }
  return longest;
}

}  // namespace landfall::sim
