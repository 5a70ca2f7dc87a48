#pragma once

#include <fmt/format.h>

#include <functional>
#include <map>
#include <set>
#include <stdexcept>
#include <utility>

#include "rests.hpp"
#include "scenario.hpp"
#include "scheduler.hpp"
#include "shm/vote_header.hpp"

namespace landfall::sim {

/// A broken promise, or another expectation that failed. It ends the schedule.
class Violation : public std::runtime_error {
 public:
  template <class... Args>
  explicit Violation(fmt::format_string<Args...> text, Args&&... args)
      : std::runtime_error(fmt::format(text, std::forward<Args>(args)...)) {}
};

using StretchesByLink = std::map<std::pair<int, int>, std::vector<Stretch>>;

class Director;

/// What all the actors of one schedule share.
class Stage : public Scheduler {
 public:
  Stage(const Scenario& played, bool traced)
      : scenario(played), dice(played.timing_seed), traced_(traced) {}

  /// How long a thread takes to run once it has a reason to.
  Duration draw_lag() {
    return 1us + dice.up_to(dice.chance(scenario.weather.stall) ? 5000us : 30us);
  }

  /// Adds an event to the digest, which two runs share only if they did the same at the same times.
  template <class... Values>
  void record(fmt::format_string<Values...> text, Values... values) {
    digest_ = hash_of(digest_, now().time_since_epoch().count(), values...);
    if (traced_) trace(fmt::format(text, std::move(values)...));
  }
  void trace(const std::string& line) const {
    if (traced_) fmt::print("{:12.6f} {}\n", now().time_since_epoch() / 1.0s, line);
  }
  bool is_traced() const { return traced_; }
  std::uint64_t digest() const { return digest_; }

  /// The longest wait at the slow port that bears on this time. Nobody can know that a queue has
  /// gone until it has had time to drain.
  Duration longest_queue(Time from, Time to) const {
    Duration longest{};
    for (const auto& [began, ended] : port_waits) {
      if (began <= to && ended + (ended - began) >= from)
        longest = std::max(longest, ended - began);
    }
    return longest;
  }

  const Scenario& scenario;
  Dice dice;
  Director* director = nullptr;  ///< Null unless the schedule is directed.
  /// By Fault::link(): the stretches in which a dead link kept losing more than heartbeats and
  /// alarms.
  StretchesByLink link_losses;
  StretchesByLink link_needs;       ///< Likewise, more than IdleTalk, and not in a rest.
  std::vector<Stretch> port_waits;  ///< Of each datagram at the slow port.
  Time new_data_at;                 ///< When the last new piece of data arrives.
  /// By rank: the steps of the calls that it has begun, and that have yet to return.
  std::vector<std::set<StepId>> open_calls = std::vector<std::set<StepId>>(scenario.ranks());
  Rests rests{scenario};
  /// Called wherever a fault may strike `node`.
  std::function<void(int node)> on_moment;

 private:
  bool traced_;
  std::uint64_t digest_ = 0;
};

}  // namespace landfall::sim
