#pragma once

#include <mutex>

#include "base/clock.hpp"
#include "collective/steps.hpp"
#include "rma/one_sided.hpp"
#include "runtime/progress_thread.hpp"
#include "runtime/timeline.hpp"

namespace landfall {

class Checkpoints;

/// A rank's running part of a job: adds threads, sleeping and failure to OneSided and Steps.
/// The public handles share it, so it outlives them all.
class Session {
 public:
  /// One call of the public API, which holds the session's lock except while it sleeps.
  class Call {
   public:
    /// For a call that may still succeed after the job has failed, since its step was committed.
    struct Finishing {};

    /// Throws if the job is over. The arguments name the step that then fails, if there is one.
    explicit Call(Session& session, const char* operation = nullptr, std::uint64_t step = 0);
    Call(Session& session, const char* operation, std::uint64_t step, Finishing);
    Call(Session& session, Finishing) : Call(session, nullptr, 0, Finishing{}) {}

    OneSided& one_sided() const { return session_.one_sided_; }
    Steps& steps() const { return session_.steps_; }
    Timeline& timeline() const { return session_.timeline_; }
    StepReport& last_step() const { return session_.last_step_; }

    /// Makes progress, and tells whether `done` holds. Throws if it does not and the job is over.
    template <class Done>
    bool test(Done done) {
      // The verdict on each step comes before the failure, so the failure is read first.
      const bool over = session_.progress_thread_.is_over();
      session_.progress();
      if (done()) return true;
      if (over) fail();
      return false;
    }

    /// Sleeps until `done`. Calls `meanwhile` before each sleep, so several times a second.
    template <class Done, class Meanwhile>
    void await(Done done, Meanwhile meanwhile) {
      bool is_first = true;
      for (std::uint32_t rings = bell().rings(); !test(done); rings = bell().rings()) {
        meanwhile();
        sleep(rings, clock_now(), std::exchange(is_first, false));
      }
    }
    template <class Done>
    void await(Done done) {
      await(done, [] {});
    }

    /// For a short wait that no bell ends.
    template <class Wait>
    void await_unlocked(Wait wait) {
      lock_.unlock();
      wait();
      lock_.lock();
    }

    void flush_all() {
      await([&, mark = one_sided().mark()] { return one_sided().is_all_flushed(mark); });
    }
    /// Raises the alarm, and waits until the job is over.
    void abort(std::string_view reason);
    void await_end();
    /// Tells the launcher, once, why the job failed, if it has.
    void report() const;
    /// Throws the reason why the job is over.
    [[noreturn]] void fail() const;

   private:
    Bell& bell() const { return session_.queues_.caller_bell; }
    void sleep(std::uint32_t rings, Time now, bool is_first);

    Session& session_;
    const char* operation_;
    std::uint64_t step_;
    std::unique_lock<std::mutex> lock_;
    Time hook_due_ = kNever;
  };

  /// Collective. The engines run when it returns, but have not yet heard from each other.
  static std::shared_ptr<Session> start(std::unique_ptr<Bootstrap> bootstrap,
                                        const HeapRequest& heap);

  int rank() const { return rank_; }
  int node() const { return attachment_.segment->config().node; }
  const JobMap& job() const { return attachment_.segment->config().job; }
  Memory& memory() const { return *attachment_.memory; }
  const NodeStatus& status() const { return attachment_.segment->status(); }
  RankQueues& queues() const { return queues_; }

  bool has_reported() const { return reported_; }
  void report_leaving() const { bootstrap_->left(); }
  bool is_over() const { return progress_thread_.is_over(); }
  /// True in a forked child, which shares the memory but must leave the job alone.
  bool is_forked() const;
  void check_not_forked() const;
  void set_waiting_hook(std::function<void()> hook);
  /// Returns when the engine, which has ended the job, is gone.
  void await_engine_exit() const;

  std::shared_ptr<Checkpoints> checkpoints;  ///< Made by the first call that needs it.

 private:
  Session(std::unique_ptr<Bootstrap>& bootstrap, const Settings& settings, const HeapRequest& heap);

  void progress();

  int rank_;
  unsigned fork_count_;
  Timeline timeline_;
  Attachment attachment_;
  std::unique_ptr<Bootstrap> bootstrap_;
  RankQueues& queues_;

  std::mutex mutex_;
  OneSided one_sided_;
  Steps steps_;
  StepReport last_step_;
  std::function<void()> waiting_hook_;
  std::atomic<bool> reported_ = false;

  ProgressThread progress_thread_;
};

}  // namespace landfall
