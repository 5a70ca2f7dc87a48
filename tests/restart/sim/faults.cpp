// The faults that strike a World.

#include <algorithm>

#include "world.hpp"

namespace restart_sim {

using namespace std::chrono_literals;

bool World::may_lose_memory() {
  const bool runs = std::ranges::any_of(programs_, [&](const auto& entry) {
    return entry.second.commits() > 0 && can_communicate(entry.second);
  });
  if (runs && whole_since_ == kNever) whole_since_ = now_;
  const auto is_up = [](const Machine& machine) { return machine.launcher != nullptr; };
  if (rules_.slack > 0) {
    // Those that stay away must leave enough for one more loss.
    const auto is_ready = [&](const Machine& each) {
      return is_up(each) ? each.launcher->agreement.status().caught_up : each.boots_at == kNever;
    };
    return runs && now_ > std::max(whole_since_, calm_from_) + 3s &&
           std::ranges::all_of(machines_, is_ready) &&
           std::ranges::count_if(machines_, is_up) > rules_.least_places();
  }
  const bool all_are_up = std::ranges::all_of(machines_, is_up);
  return whole_since_ != kNever && all_are_up &&
         (rules_.places > rules_.spares + 1 ||
          (runs && now_ > std::max(whole_since_, calm_from_) + 3s));
}

bool World::strike_outage() {
  const auto has_taken_over = [&](const Machine& spare) {
    return spare.launcher && veterans_.contains(spare.launcher->agreement.status().incarnation);
  };
  if (must_succeed_ ||
      std::none_of(machines_.begin() + rules_.places, machines_.end(), has_taken_over) ||
      !outage_dice_.chance(0.1)) {
    return false;
  }
  trace("outage");
  for (int index = 0; index < count_; ++index) {
    Machine& machine = machines_[index];
    if (index >= rules_.places) {
      machine.paused_until = now_ + outage_dice_.up_to(10s);
      continue;
    }
    if (machine.launcher) lose_memory(index, false);
    machine.boots_at = now_ + outage_dice_.up_to(500ms);
  }
  faults_left_ = 0;
  ++result_.faults;
  return true;
}

void World::strike_with_twins() {
  const auto is_unused = [](const Machine& each) {
    return !each.launcher && each.boots_at == kNever;
  };
  const auto twin = std::find_if(machines_.end() - kTwins, machines_.end(), is_unused);
  const Time until = now_ + 4s + dice_.up_to(20s);
  const int victim = dice_.below(count_);
  if (twin != machines_.end() && dice_.chance(0.6)) {
    *twin = {.rank = machines_[victim].rank,
             .launcher = {},
             .paused_until = {},
             .boots_at = now_ + dice_.up_to(4s)};
    trace("{} is a twin of {}", twin - machines_.begin(), victim);
  }
  const std::uint64_t side = dice_.chance(0.7) ? dice_.next() : 1U << victim;
  trace("sides {:b} until {}", side % (1U << count_), until.time_since_epoch() / 1ms);
  // A new parting takes the place of the last.
  for (Link& each : links_) each.cut_until = std::min(each.cut_until, now_);
  cut(until, [&](int from, int to) { return (side >> from & 1) != (side >> to & 1); });
  next_fault_ = now_ + dice_.up_to(12s);
  --faults_left_;
  ++result_.faults;
}

void World::strike_data_network() {
  if (now_ < calm_from_ || std::ranges::none_of(programs_, [&](const auto& entry) {
        return entry.second.commits() > 0 && can_communicate(entry.second);
      })) {
    return;
  }
  const int kind = dice_.below(3);
  const int victim = dice_.below(count_);
  const int other = dice_.below(count_);
  const bool is_for_good = has_probes_ && kind != 0 && dead_cables_ < rules_.spares;
  dead_cables_ += is_for_good ? 1 : 0;
  const Time until = is_for_good ? kNever : now_ + dice_.up_to(70s);
  calm_from_ = (is_for_good ? now_ : until) + 2 * kSilence;
  trace("data fault {} on {} and {} until {}", kind, victim, other, until.time_since_epoch() / 1ms);
  for (int from = 0; from < count_; ++from) {
    for (int to = 0; to < count_; ++to) {
      const bool is_pair = std::minmax(from, to) == std::minmax(victim, other);
      const bool is_hit = kind == 0 || (kind == 1 ? from == victim || to == victim : is_pair);
      Time& cut_until = link(from, to).data_cut_until;
      if (is_hit && from != to) cut_until = std::max(cut_until, until);
    }
  }
  --faults_left_;
  ++result_.faults;
}

void World::strike_coordinators() {
  const auto running = std::ranges::find_if(programs_, [&](const auto& entry) {
    return entry.second.commits() > 1 && can_communicate(entry.second);
  });
  if (running == programs_.end()) return;
  next_fault_ = now_ + 10s + dice_.up_to(5s);
  if (--faults_left_ == 0) return;
  // Each node's second copy is on the next, so of two neighbours one stays.
  const std::vector<int> members = running->second.machines();
  const auto is_up = [&](int place) {
    return machines_[members[place % rules_.places]].launcher != nullptr;
  };
  for (int place = 0; place < rules_.places; ++place) {
    const Launcher& launcher = *machines_[members[place]].launcher;
    if (!launcher.agreement.wanted().is_all || !is_up(place + 1) ||
        !is_up(place + rules_.places - 1))
      continue;
    trace("coordinator {} is lost", members[place]);
    lose_memory(members[place], dice_.chance(0.5));
    ++result_.faults;
  }
  if (dice_.chance(0.3)) cut(now_ + dice_.up_to(20s), [](int, int) { return true; });
}

void World::strike() {
  if (theme_ == Theme::rolling) return strike_in_turn();
  if (has_disks_ && !must_succeed_ && dice_.chance(0.3)) return strike_most_machines();
  if (has_shutdowns_ && dice_.chance(0.5)) return strike_with_shutdowns();
  if (must_succeed_ && has_leavers()) return;
  if (theme_ == Theme::coordinators) return strike_coordinators();
  if (theme_ == Theme::slow && (must_succeed_ || dice_.chance(0.5))) return strike_with_slowness();
  if (theme_ == Theme::data) return strike_data_network();
  if (theme_ == Theme::twins && dice_.chance(0.7)) return strike_with_twins();
  if (theme_ == Theme::general && strike_outage()) return;
  const int victim = dice_.below(count_);
  Machine& machine = machines_[victim];
  const Time until = now_ + dice_.up_to(dice_.chance(0.3) ? 2s : 10s);
  const int kind = dice_.below(6);
  next_fault_ = now_ + dice_.up_to(2 * mean_gap_);
  if (!machine.launcher) {
    --faults_left_;
    return;
  }
  if (kind >= 4 && must_succeed_ && !may_lose_memory()) return;
  trace("fault {} on {} until {}", kind, victim, until.time_since_epoch() / 1ms);
  --faults_left_;
  ++result_.faults;
  calm_from_ = std::max(calm_from_, until);
  if (kind == 0 && machine.launcher->program != nullptr) {
    if (!must_succeed_ || !machine.launcher->program->has_finished()) {
      fail_ranks(machine, "a rank crashed");
    }
  } else if (kind == 1) {
    machine.paused_until = until;
  } else if (kind == 2) {
    const std::uint64_t side = dice_.chance(0.5) ? dice_.next() : 1U << victim;
    cut(until, [&](int from, int to) { return (side >> from & 1) != (side >> to & 1); });
  } else if (kind == 3) {
    cut(until, [&](int, int) { return dice_.chance(0.2); });
  } else if (kind >= 4) {
    const Status& status = machine.launcher->agreement.status();
    has_lost_results_ |= judges_[0].have_ranks_left() && programs_.contains(status.history.tag) &&
                         programs_.at(status.history.tag).has_finished();
    if (kind == 4 && dice_.chance(0.5)) announce_shutdown(victim);
    lose_memory(victim, kind == 4);
    whole_since_ = kNever;
    bool returns = must_succeed_ ? rules_.spares == 0 || faults_left_ > 0 : dice_.chance(0.8);
    if (rules_.slack > 0) {
      const auto left = std::ranges::count_if(
          machines_, [](const Machine& each) { return each.launcher != nullptr; });
      returns =
          dice_.chance(0.6) || (must_succeed_ && left == rules_.least_places() && faults_left_ > 0);
      if (dice_.chance(0.3)) next_fault_ = until + 15s;
    }
    if (returns) machine.boots_at = dice_.chance(0.3) ? now_ + 1ms : until;
  }
}

void World::announce_shutdown(int index) {
  Launcher& launcher = *machines_[index].launcher;
  landfall::AttemptAgreement& agreement = launcher.agreement;
  agreement.leaving().note_shutdown();
  if (launcher.program != nullptr) {
    agreement.note_failure("interrupted");
    launcher.ledger.end_attempt();
    agreement.note_reaped({.stored = launcher.ledger.stored(),
                           .holdings = launcher.ledger.holdings(),
                           .ranks_have_left = launcher.program->has_finished()});
  }
  agreement.advance(now_);
  send(index, std::make_shared<Status>(agreement.status()));
}

void World::cut(Time until, const std::function<bool(int, int)>& is_hit) {
  for (int from = 0; from < count_; ++from) {
    for (int to = 0; to < count_; ++to) {
      if (from == to || !is_hit(from, to)) continue;
      link(from, to).cut_until = std::max(link(from, to).cut_until, until);
      if (dice_.chance(0.5)) link(from, to).queue.clear();
    }
  }
}

}  // namespace restart_sim
