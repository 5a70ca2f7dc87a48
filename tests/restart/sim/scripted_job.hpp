#pragma once

#include <deque>
#include <functional>

#include "launcher/restart/attempt_agreement.hpp"

namespace landfall::scripted {

using namespace std::chrono_literals;

/// Launchers whose statuses arrive at once or never.
struct Job {
  explicit Job(int max_restarts, bool vouches = false, int places = 3, int spares = 1,
               Duration step_timeout = {}, RunId id = {"run"})
      : rules{places, spares, max_restarts, 3s, 60s}, run_id(std::move(id)) {
    rules.step_timeout = step_timeout;
    for (int rank = 0; rank < places + spares; ++rank) boot(rank, vouches);
    run_for(10s);
  }

  void boot(int rank, bool vouches = false) {
    launchers.emplace_back(rules, Credentials{rank, launchers.size() + 1, {}, vouches}, run_id,
                           now);
  }

  /// On the machine of that one, whose vote it inherits.
  void boot_successor(int index) {
    const Status& old = launchers[index].status();
    const RunTrace trace = launchers[index].traces().leaves_trace() ? old.trace : RunTrace{};
    launchers.emplace_back(rules,
                           Credentials{old.launcher, launchers.size() + 1, old.vote, false, trace},
                           run_id, now);
  }

  void kill(int index) {
    dead.insert(index);
    for (int other = 0; other < std::ssize(launchers); ++other) {
      if (other != index) launchers[other].note_dead(launchers[index].status().id());
    }
  }

  void run_for(Duration time) {
    for (const Time end = now + time; now < end; now += 10ms) {
      for (int from = 0; from < std::ssize(launchers); ++from) {
        if (from == paused || dead.contains(from)) continue;
        launchers[from].advance(now);
        if (const Status* news = launchers[from].take_announcement()) send(from, *news);
      }
    }
  }

  void send(int from, const Status& news) {
    for (int to = 0; to < std::ssize(launchers); ++to) {
      if (to == from || std::set{from, to} == parted || is_lost(news, to)) continue;
      launchers[to].receive(news);
    }
  }

  void fail(int launcher, Reaping reaping = {}) {
    launchers[launcher].note_failure("a fault");
    launchers[launcher].note_reaped(std::move(reaping));
  }

  LauncherPhase phase(int launcher) const { return launchers[launcher].status().phase; }

  AttemptRules rules;
  RunId run_id;
  std::deque<AttemptAgreement> launchers;
  std::function<bool(const Status&, int)> is_lost = [](const Status&, int) { return false; };
  Time now;
  std::set<int> parted;
  std::set<int> dead;
  int paused = -1;
};

}  // namespace landfall::scripted
