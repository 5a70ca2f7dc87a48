#pragma once

#include <functional>
#include <mutex>
#include <string_view>

#include "base/spinner.hpp"
#include "runtime/attachment.hpp"
#include "runtime/call_pace.hpp"
#include "runtime/in_forked_child.hpp"
#include "runtime/progress.hpp"
#include "transport/udp/udp_socket.hpp"

namespace landfall {

/// Gives a rank's Progress a socket, a clock and threads. Whoever waits does the work, and the
/// progress thread takes over when nobody does. Hold mutex() for every call but attend().
class RankDriver {
 public:
  using Lock = std::unique_lock<std::mutex>;

  /// A caller's wait: poll(), look at the state, rest(), and again.
  class Waiter {
   public:
    Waiter(RankDriver& driver, Lock& lock);
    Waiter(const Waiter&) = delete;
    Waiter& operator=(const Waiter&) = delete;
    ~Waiter();

    void poll();
    /// Returns at once, after a yield, or after a sleep until `until` at most.
    void rest(Time now, Time until);

   private:
    void set_dozing(bool dozing);

    RankDriver& driver_;
    Lock& lock_;
    std::uint32_t rings_;
    bool worked_ = true;
    bool dozing_ = false;
    bool shares_core_ = false;  ///< With a lane that moves its blocks.
    Time began_at_;
    Time yielded_at_;
  };

  RankDriver(Attachment& attachment, int rank);

  std::mutex& mutex() { return mutex_; }
  Progress& progress() { return progress_; }
  Bell& bell() const { return bell_; }

  /// A pass by a caller, which `waits` next if that is not enough. One that keeps calling without
  /// waiting makes as many as find work. Among very many steps, it may leave all for later.
  void poll(bool waits = false);
  /// For a caller that is about to compute while lanes move its blocks. It may unlock meanwhile.
  void make_way_for_lane(Lock& lock, bool soon);
  /// Call before a poll() that follows the end of the job. The first such makes its pass, which
  /// reads the verdict on all steps.
  void on_job_over() {
    if (!std::exchange(is_job_over_, true)) break_ends_ = {};
  }
  /// Call at the end of each call. Has the progress thread woken for what is left to do.
  void hand_over();
  const Node& node() const { return node_; }
  /// Has the engine end the job.
  void raise_alarm(std::string_view reason);

  /// Once the job is over, for the next one: a buffer may keep this object for longer.
  void release_port();

  /// The progress thread's turn: it works, or sleeps until `until` at most. If memory runs out, it
  /// raises the alarm and keeps the lock until `await_end` returns.
  void attend(Time until, const std::function<void()>& await_end);
  /// Waits for a pass that is under way, which a slow page may hold up. Any thread may call.
  void await_pass() { const std::scoped_lock passing(pass_mutex_); }
  /// Ends the sleep of attend(). Any thread may call.
  void interrupt();
  /// Tells the other nodes that this one's engine has died. Any thread may call.
  void send_obituary() const;

 private:
  enum class Poller { nobody, caller, progress_thread };

  /// What the progress thread waits for next, beside its timer.
  struct Wait {
    Time until;
    bool for_socket = false;
  };

  bool is_crowded();
  bool poll(Time now, int own_waiters);
  bool takes_turns(Time now) const { return node_.status.turns.are_taken(now); }
  void review_turns(Time now);
  bool yield_until_news(std::uint32_t rings, bool polls, Time until);
  void sleep(Lock& lock, Poller who, std::uint32_t rings, Time until);
  Wait work(Lock& lock, Time until);
  void set_timer(Time time);
  void set_up_child() const;

  const Attachment& attachment_;
  const EngineConfig& config_;
  Node node_;
  RankQueues& queues_;
  Bell& bell_;
  UdpSocket socket_;
  InForkedChild sets_up_child_{[this] { set_up_child(); }};
  Fd timer_;

  std::mutex mutex_;
  std::mutex pass_mutex_;
  Progress progress_;
  std::atomic<int> waiters_ = 0;
  std::atomic<Time> waiter_polled_at_{};
  std::atomic<Poller> poller_ = Poller::nobody;  ///< Who sleeps on the socket.
  Time timer_at_ = kNever;
  Time break_ends_{};  ///< After a pass over a crowd, only a waiter makes another before this.
  CallPace pace_;
  bool thread_has_work_ = false;
  bool is_job_over_ = false;
};

}  // namespace landfall
