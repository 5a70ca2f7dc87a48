#pragma once

#include <mutex>

#include "base/clock.hpp"
#include "base/scope_exit.hpp"
#include "bootstrap/launcher_link.hpp"
#include "collective/kept_schedules.hpp"
#include "rma/errand_runner.hpp"
#include "runtime/activity_log.hpp"
#include "runtime/checkpoint_hooks.hpp"
#include "runtime/progress_thread.hpp"
#include "runtime/timeline.hpp"

namespace landfall {

class Checkpoints;
class Outputs;
struct Registration;

/// Ends the reason of a rank that aborts because it waits for `rank` in vain.
std::string name_leaver(int rank);

/// A rank's running part of a job: adds calls and failure to its RankDriver.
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
    Call(const Call&) = delete;
    Call& operator=(const Call&) = delete;
    ~Call() {
      session_.driver_.hand_over();
      if (!timeline().is_on()) return;
      lock_.unlock();
      timeline().settle();
    }

    OneSided& one_sided() const { return session_.driver_.progress().one_sided(); }
    Steps& steps() const { return session_.driver_.progress().steps(); }
    Halos& halos() const { return session_.driver_.progress().halos(); }
    Timeline& timeline() const { return session_.timeline_; }
    ActivityLog& activity() const { return session_.activity_; }
    StepReport& last_step() const { return session_.last_step_; }

    /// For a wait that may end without a bell.
    void sleep_lightly() { longest_sleep_ = kLookPeriod; }
    void poll() {
      aborting_without_heap([&] { session_.driver_.poll(); });
    }

    void make_way_for_lane(bool soon) { session_.driver_.make_way_for_lane(lock_, soon); }

    /// Runs `body`, which cannot be undone halfway, or leaves work that uses the caller's memory.
    /// So a full heap ends the job.
    template <class Body>
    std::invoke_result_t<Body&> aborting_without_heap(Body body) try {
      return body();
    } catch (const std::bad_alloc&) {
      abort_without_heap();
    }
    [[noreturn]] void abort_without_heap();

    /// Makes progress, and tells whether `done` holds. Throws if it does not and the job is over.
    template <class Done>
    bool test(Done done) {
      return test(done, [&] { session_.driver_.poll(); });
    }

    /// Works or sleeps until `done`. Calls `meanwhile` several times a second.
    template <class Done, class Meanwhile>
    void await(Done done, Meanwhile meanwhile) {
      if (test(std::ref(done), [&] { session_.driver_.poll(true); })) return;
      const Timeline::Waiting waiting(timeline());
      RankDriver::Waiter waiter(session_.driver_, lock_);
      Time now = clock_now();
      const ActivityLog::Waiting counted(activity(), now);
      hook_due_ = now + kHookPeriod;
      const auto poll = [&] { waiter.poll(); };
      for (Time look_due = now + kLookPeriod; !test(std::ref(done), poll); now = clock_now()) {
        if (now >= look_due) {
          look_due = now + kLookPeriod;
          aborting_without_heap(std::ref(meanwhile));
        } else {
          rest(waiter, now);
        }
      }
    }
    template <class Done>
    void await(Done done) {
      await(done, [] {});
    }

    /// For a wait that no bell ends, or for the program's own code.
    template <class Wait>
    void await_unlocked(Wait wait) {
      lock_.unlock();
      const ScopeExit relocks([&] { lock_.lock(); });
      wait();
    }

    void flush(int target) {
      await([&, mark = one_sided().mark()] { return one_sided().is_flushed(target, mark); });
    }
    void flush_all() {
      if (one_sided().is_all_flushed()) return;
      await([&, mark = one_sided().mark()] { return one_sided().is_all_flushed(mark); });
    }
    /// Raises the alarm, and waits until the job is over.
    void abort(std::string_view reason);
    void await_end();
    void release_port() const {
      session_.driver_.release_port();
      session_.attachment_.first_port.reset();
    }
    /// Tells the launcher, once, why the job failed, if it has.
    void report() const { session_.report(step_); }
    /// Throws the reason why the job is over.
    [[noreturn]] void fail() const;

   private:
    static constexpr Duration kHookPeriod = std::chrono::milliseconds(4);
    static constexpr int kMostHookPeriods = 4;
    /// Short of kLongestGap. Where ranks share cores, each wake-up takes time from a lane.
    static constexpr Duration kLongestSleep = 3 * kBeatPeriod;
    static constexpr Duration kLookPeriod = kBeatPeriod / 2;

    template <class Done, class Poll>
    bool test(Done done, Poll poll) {
      // The verdict on each step comes before the failure, so the failure is read first.
      const bool over = session_.is_over();
      if (over) session_.driver_.on_job_over();
      aborting_without_heap(poll);
      if (done()) return true;
      if (over) fail();
      return false;
    }
    void rest(RankDriver::Waiter& waiter, Time now);
    void sleep_until_over() const;

    Session& session_;
    const char* operation_;
    std::uint64_t step_;
    std::unique_lock<std::mutex> lock_;
    Time hook_due_ = kNever;
    Duration longest_sleep_ = kLongestSleep;
  };

  /// Collective. The engines run when it returns, but have not yet heard from each other.
  static std::shared_ptr<Session> start(std::unique_ptr<Bootstrap> bootstrap,
                                        const HeapRequest& heap);

  int rank() const { return rank_; }
  int node() const { return attachment_.segment->config().node; }
  const JobMap& job() const { return attachment_.segment->config().job; }
  Memory& memory() const { return *attachment_.memory; }
  KeptSchedules& kept_schedules() { return kept_schedules_; }
  const NodeStatus& status() const { return attachment_.segment->status(); }
  /// A pidfd.
  const Fd& engine() const { return attachment_.engine; }
  /// Of all the node's sockets.
  std::vector<const Counts*> node_counts() const;
  RankQueues& queues() const { return queues_; }
  const Timeline& timeline() const { return timeline_; }
  /// Opens ordinary memory to one-sided calls.
  void expose(std::span<const Extent> addresses);
  /// For `landfall status`.
  void show_checkpoint(std::uint64_t step) const;

  bool has_reported() const { return reported_; }
  /// The last vote has succeeded. Nothing that happens to an engine from now on is a failure.
  void report_leaving() {
    has_left_ = true;
    bootstrap_->left();
  }
  bool has_left() const { return has_left_; }
  /// Once it has said so, the program's memory is its own: no copy is under way, and none begins.
  /// It needs no lock. No call may learn of the job's end in another way.
  bool is_over();
  /// True in a forked child, which shares the memory but must leave the job alone.
  bool is_forked() const;
  void check_not_forked() const;
  /// The team is gone. Not within a Call.
  void forget(std::uint64_t context);
  void set_waiting_hook(std::function<void()> hook);
  /// Of all threads, so far. Within a Call.
  Duration time_in_hooks() const { return time_in_hooks_; }
  /// Returns when the engine, which has ended the job, is gone.
  void await_engine_exit();
  /// Throws if the job has failed. It needs no lock.
  void check_not_failed(const char* operation = nullptr, std::uint64_t step = 0);
  /// Whether the next job would ask for the same ones.
  bool has_fixed_ports() const { return has_fixed_ports_; }

  std::shared_ptr<Registration> registration;
  std::shared_ptr<Checkpoints> checkpoints;  ///< Made by the first call that needs it.
  CheckpointHooks checkpoint_hooks;
  std::shared_ptr<Outputs> outputs;

 private:
  Session(std::unique_ptr<Bootstrap>& bootstrap, const Settings& settings, const HeapRequest& heap);

  void report(std::uint64_t step);
  void report_halt(const Cause& cause) const;
  Error blame(const Cause& cause, std::uint64_t step) const;
  void make_room_for_errors();

  int rank_;
  unsigned fork_count_;
  bool has_fixed_ports_;
  Timeline timeline_;
  Attachment attachment_;
  std::unique_ptr<Bootstrap> bootstrap_;
  RankQueues& queues_;
  ActivityLog activity_{queues_.activity};
  KeptSchedules kept_schedules_;

  RankDriver driver_;
  ErrandRunner errands_{driver_.node(), job().places[rank_].local};
  CopyThread errand_thread_{queues_.errands.owner_bell, [this] { return errands_.run(); }};
  StepReport last_step_;
  std::function<void()> waiting_hook_;
  Duration time_in_hooks_{};
  std::atomic<bool> reported_ = false;
  std::atomic<bool> has_left_ = false;
  /// A call has failed without asking for the verdict on its step, which may have succeeded.
  std::atomic<bool> has_ignored_verdict_ = false;
  /// Freed when the job fails, so that a rank without memory can still make its Error.
  std::vector<std::byte> room_for_errors_ = std::vector<std::byte>(16 << 10);
  std::once_flag made_room_;

  HaltReporter halt_reporter_;
  ProgressThread progress_thread_;
};

}  // namespace landfall
