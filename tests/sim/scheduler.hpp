#pragma once

#include <algorithm>
#include <cstdint>
#include <queue>
#include <vector>

#include "base/time.hpp"

namespace landfall::sim {

/// What a fault can do to all the threads of a rank or an engine.
struct Process {
  bool dead = false;
  Time paused_until;

  bool runs_at(Time now) const { return !dead && paused_until <= now; }
  bool is_gone() const { return dead || paused_until == kNever; }
};

inline constexpr Process kUnharmed;

/// A simulated thread. It runs only when somebody has asked the scheduler for it.
class Actor {
 public:
  explicit Actor(const Process& process) : process_(process) {}
  Actor(const Actor&) = delete;
  Actor& operator=(const Actor&) = delete;
  virtual ~Actor() = default;

 private:
  friend class Scheduler;
  virtual void act() = 0;

  const Process& process_;
  Time due_ = kNever;
};

/// Virtual time, which jumps from one actor's turn to the next.
class Scheduler {
 public:
  Time now() const { return now_; }

  /// Gives `actor` a turn at `time`, unless it already has an earlier one.
  void run_by(Actor& actor, Time time) {
    time = std::max(time, now_);
    if (time >= actor.due_) return;
    actor.due_ = time;
    turns_.push({time, serial_++, &actor});
  }

  /// False if nobody will ever run again.
  bool advance() {
    if (turns_.empty()) return false;
    const Turn turn = turns_.top();
    turns_.pop();
    Actor& actor = *turn.actor;
    if (actor.due_ != turn.time) return true;
    actor.due_ = kNever;
    now_ = turn.time;
    if (actor.process_.runs_at(now_)) {
      actor.act();
    } else if (!actor.process_.dead) {
      run_by(actor, actor.process_.paused_until);
    }
    return true;
  }

 private:
  struct Turn {
    Time time;
    std::uint64_t serial;
    Actor* actor;

    bool operator<(const Turn& other) const {
      return time != other.time ? time > other.time : serial > other.serial;
    }
  };

  Time now_;
  std::uint64_t serial_ = 0;
  std::priority_queue<Turn> turns_;
};

}  // namespace landfall::sim
