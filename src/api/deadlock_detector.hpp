#pragma once

#include <sys/types.h>

#include "api/request.hpp"

namespace landfall {

/// Ends a job in which every rank waits for another. See journal/deadlock.md.
///
/// A rank that has waited for a while votes, in a context of the detector's own, on whether it has
/// done anything since its last such vote. A rank that computes casts none, so the round stays
/// open.
class DeadlockDetector {
 public:
  /// Ordered by how long the others must stand still before the wait is known to be hopeless.
  enum class Kind : std::uint8_t {
    leave,
    word,       ///< For a one-sided write.
    condition,  ///< The same, but it may read a clock: hopeless only once some rank is leaving.
    step,
    halo,  ///< Like a step, but more likely the cause, since no vote finds its mismatches.
    none,
  };

  /// One thread's wait. It lives within its call.
  class Wait {
   public:
    /// `name` is the call's, for the error.
    Wait(DeadlockDetector& detector, Session::Call& call, Kind kind, const char* name);
    Wait(const Wait&) = delete;
    Wait& operator=(const Wait&) = delete;
    ~Wait();

    /// Call before each sleep.
    void look() const {
      looked_at_ = clock_now();
      detector_.look(call_);
    }

   private:
    friend class DeadlockDetector;

    DeadlockDetector& detector_;
    Session::Call& call_;
    Kind kind_;
    const char* name_;
    pid_t thread_;
    mutable Time looked_at_;
  };

  DeadlockDetector(std::shared_ptr<Session> session, const std::vector<int>& everybody);

 private:
  /// A round gives the highest of each.
  struct Standing {
    std::int32_t kind_and_rank;
    std::int32_t leaver;  ///< Or -1.
  };

  /// What the rank had done as of some earlier look.
  struct Snapshot {
    Time taken;
    Duration in_hooks{};
    bool waits_changed = true;
    std::uint64_t deeds = 0;  ///< One-sided operations begun, and steps decided.
    std::optional<std::string> parked;
  };

  void on_waits_changed();
  void look(Session::Call& call);
  void show_if_stuck(Session::Call& call, Time now);
  /// Kind::none if the rank has moved since `last`, which it brings up to date.
  Kind own_state(Session::Call& call, Snapshot& last);
  void judge(Session::Call& call, Standing highest);
  const Wait& foremost_wait() const;

  std::shared_ptr<Session> session_;
  std::shared_ptr<const Membership> world_;
  std::vector<const Wait*> waits_;
  Silence pause_;

  std::optional<Request> round_;
  std::uint64_t rounds_ = 0;
  int still_rounds_ = 0;
  Silence stillness_;  ///< Since the first of those.

  bool pause_is_stale_ = true;
  Snapshot at_vote_;
  Snapshot at_showing_;
  Time next_showing_;
};

}  // namespace landfall
