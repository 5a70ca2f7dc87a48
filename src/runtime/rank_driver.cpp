#include "runtime/rank_driver.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/timerfd.h>

#include "base/log.hpp"
#include "base/scope_exit.hpp"
#include "base/silence.hpp"
#include "base/waiting.hpp"
#include "failure/obituary.hpp"

namespace landfall {
namespace {

/// A caller that starts a plan often waits for it at once, and then needs no thread woken.
constexpr Duration kHandOverDelay = std::chrono::microseconds(100);

constexpr Duration kSafetyNet = CallPace::kSafetyNet;
/// A caller moves that net on this often, so that it stays beyond the next tick.
constexpr Duration kNetStride = std::chrono::milliseconds(1);
/// A caller that stands in for the thread makes passes while they find work, for at most so long.
constexpr Duration kLongestHelp = std::chrono::milliseconds(1);

/// A pass visits every active step. With so many, one for each call would take quadratic time.
constexpr std::size_t kCrowdOfSteps = 1024;
/// In case the process was paused during a pass.
constexpr Duration kLongestBreak = std::chrono::milliseconds(25);

/// Calls in a burst share one turn of the lane.
constexpr Duration kLeastBetweenWays = std::chrono::microseconds(20);
/// One that has only arrivals to take can wait for longer.
constexpr Duration kUsualBetweenWays = std::chrono::microseconds(500);

thread_local Spinner spinner;

Node node_of(const Attachment& attachment) {
  const Segment& segment = *attachment.segment;
  const EngineConfig& config = segment.config();
  std::vector<LocalRank> ranks = segment.ranks();
  for (std::size_t local = 0; local < ranks.size(); ++local)
    ranks[local].ordinary_memory = &attachment.neighbours[local];
  return {config.job, config.node, segment.status(), *attachment.doorbells, std::move(ranks)};
}

void arm(const Fd& timer, Time time) {
  const itimerspec setting{{}, to_timespec(time == kNever ? Duration{} : time.time_since_epoch())};
  timerfd_settime(timer.get(), TFD_TIMER_ABSTIME, &setting, nullptr);
}

}  // namespace

RankDriver::RankDriver(Attachment& attachment, int rank)
    : attachment_(attachment),
      config_(attachment.segment->config()),
      node_(node_of(attachment)),
      queues_(*node_.ranks[config_.job.places[rank].local].queues),
      bell_(queues_.caller_bell),
      socket_(std::move(attachment.sockets), config_, kRankSocket, node_.status, queues_.counts),
      timer_(checked(timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC | TFD_NONBLOCK), "create a timer")),
      progress_(node_, config_.job.places[rank].local, *attachment.memory,
                {{config_.network, config_.seed},
                 config_.streaming_bytes,
                 [node = config_.node](const std::string& line) {
                   log_without_waiting(format_log_line("node {}: {}", node, line));
                 },
                 0,
                 config_.staging_bytes}) {}

bool RankDriver::is_crowded() { return progress_.steps().active_count() >= kCrowdOfSteps; }

bool RankDriver::poll(Time now, int own_waiters) {
  const std::scoped_lock passing(pass_mutex_);
  const bool worked = progress_.poll(now, socket_);
  break_ends_ = {};
  // This pass has read the verdict, and each of these steps has yet to be failed by a call.
  if (is_job_over_ && is_crowded()) progress_.steps().give_up();
  if (is_crowded()) {
    const Time end = clock_now();
    break_ends_ = end + std::min(end - now, kLongestBreak);
  }
  // The pass may have ended another thread's wait.
  if (worked && waiters_.load() > own_waiters) node_.waker.wake_rank(bell_);
  return worked;
}

void RankDriver::poll(bool waits) {
  Time now = clock_now();
  pace_.on_return(now, waits);
  const Time until = now + kLongestHelp;
  while (now >= break_ends_ && poll(now, 0) && !waits && pace_.keeps_calling() &&
         progress_.is_active() && (now = clock_now()) < until)
    continue;
}

/// A spinning lane has yielded to this thread, and would wait for the end of its time slice.
void RankDriver::make_way_for_lane(Lock& lock, bool soon) {
  thread_local Spinner way;  // It rests if the core goes to another program instead.
  thread_local Time last;
  const Time now = clock_now();
  if (!config_.ranks_spin || now < last + (soon ? kLeastBetweenWays : kUsualBetweenWays)) return;
  lock.unlock();
  way.expect_work(now);
  way.spin(now);
  way.on_work(last = clock_now());
  lock.lock();
}

void RankDriver::review_turns(Time now) {
  if (!config_.may_take_turns) return;
  const Steps& steps = progress_.steps();
  // Where the link is the limit, yields would only take cores from a network that runs in software.
  if (steps.has_at_work(Driver::ranks) && !progress_.is_link_bound()) {
    node_.status.turns.extend(now, node_.job.crowding);
  } else if (steps.has_at_work(Driver::lanes)) {
    node_.status.turns.end(now);
  }
}

/// For ranks that share cores, where a wake-up costs several times a yield. A look makes no pass,
/// since that would take the core and its cache from those who have work.
bool RankDriver::yield_until_news(std::uint32_t rings, bool polls, Time until) {
  for (Time now = clock_now(); now < until && spinner.spin(now, takes_turns(now));) {
    now = clock_now();
    pollfd socket{socket_.fd(), POLLIN, 0};
    if (bell_.rings() == rings && (!polls || ::poll(&socket, 1, 0) <= 0)) continue;
    spinner.on_work(now, bell_.rung_at());
    return true;
  }
  return false;
}

void RankDriver::sleep(Lock& lock, Poller who, std::uint32_t rings, Time until) {
  until = std::min(until, progress_.deadline());
  const bool polls = progress_.needs_socket() && poller_.load() == Poller::nobody;
  if (polls) poller_.store(who);
  lock.unlock();
  const bool yields = who == Poller::caller && (config_.ranks_yield || takes_turns(clock_now()));
  if (!yields || !yield_until_news(rings, polls, until)) {
    const Duration timeout = until - clock_now();
    polls ? attachment_.doorbells->poll(bell_, rings, socket_.fd(), timeout)
          : bell_.wait(rings, timeout);
  }
  if (!polls) return;
  poller_.store(Poller::nobody);
  // It leaves the socket to a caller that has begun to wait meanwhile.
  if (who == Poller::progress_thread && waiters_.load() != 0) node_.waker.wake_rank(bell_);
}

RankDriver::Waiter::Waiter(RankDriver& driver, Lock& lock)
    : driver_(driver), lock_(lock), rings_(driver.bell_.rings()) {
  ++driver.waiters_;
  driver.set_timer(kNever);
  const Time now = clock_now();
  if (driver.takes_turns(now)) driver.attachment_.home.go();
  if (!driver.config_.ranks_spin && !driver.config_.ranks_yield) return;
  began_at_ = now;
  spinner.expect_work(now);
  if (!spinner.is_resting(now)) driver.attachment_.home.go();
}

RankDriver::Waiter::~Waiter() {
  // The end of a wait may be the only work that it finds, as in a flush.
  if (driver_.config_.ranks_spin && !shares_core_) spinner.on_work(clock_now());
  if (driver_.config_.ranks_yield) spinner.on_wait_ended(began_at_, clock_now());
  set_dozing(false);
  // Another may have to take over the socket.
  if (--driver_.waiters_ != 0) driver_.node_.waker.wake_rank(driver_.bell_);
}

void RankDriver::Waiter::poll() {
  const Time now = clock_now();
  driver_.waiter_polled_at_.store(now, std::memory_order_relaxed);
  worked_ = driver_.poll(now, 1);
}

void RankDriver::Waiter::set_dozing(bool dozing) {
  if (dozing == std::exchange(dozing_, dozing)) return;
  if (dozing) {
    rings_ = driver_.bell_.doze();
  } else {
    driver_.bell_.rouse();
  }
}

void RankDriver::Waiter::rest(Time now, Time until) {
  const Bell& bell = driver_.bell_;
  const bool spins = driver_.config_.ranks_spin;
  const std::uint32_t seen = std::exchange(rings_, bell.rings());
  shares_core_ = driver_.progress_.steps().has_at_work(Driver::lanes);
  if (worked_) driver_.review_turns(now);
  if (worked_ || rings_ != seen) {
    if ((spins && shares_core_) || driver_.config_.ranks_yield) {
      spinner.expect_work(now);  // A long yield is then no sign of another program.
    } else if (spins) {
      // Nobody rings a rank that spins, so work may have waited since the yield.
      spinner.on_work(now, worked_ ? yielded_at_ + Duration(1) : bell.rung_at());
    }
    if (spins) set_dozing(false);
    lock_.unlock();
    // Or the lane would take this rank's copies for another program, and leave its core.
    if (spins && shares_core_) sched_yield();
  } else if (dozing_) {
    driver_.sleep(lock_, Poller::caller, rings_, until);
  } else {
    lock_.unlock();
    yielded_at_ = now;
    // One more pass finds what was posted before anybody could see this thread doze.
    if (!spinner.spin(now)) set_dozing(true);
  }
  lock_.lock();
}

void RankDriver::hand_over() {
  if (waiters_.load() != 0) return;
  const Time now = clock_now();
  pace_.on_leave(now, progress_.is_active());
  Time due = is_crowded() ? std::max(break_ends_, now) : progress_.deadline();
  if (due == kNever && !progress_.is_active()) return;
  if (progress_.is_active() && pace_.keeps_calling()) {
    due = pace_.trusted_until();
    if (timer_at_ <= due - kNetStride) set_timer(due);
  } else if (progress_.is_active()) {
    due = std::min(due, now + kHandOverDelay);
  } else if (pace_.affords_exact_timer()) {
    if (due < timer_at_) pace_.on_exact_timer();
  } else if (!progress_.is_lossy()) {
    due = std::min(std::max(due, now + kSafetyNet), progress_.urgent_deadline());
  }
  if (due >= timer_at_) return;
  set_timer(due);
  if (bell_.has_dozers()) node_.waker.wake_rank(bell_);  // The thread may still sleep on the bell.
}

void RankDriver::release_port() { socket_.release_port(); }

/// The child must not hold the port. It may have no other descriptor to spare for its mark.
void RankDriver::set_up_child() const {
  socket_.close_in_child();
  attachment_.memory->mark_as_shared();
}

void RankDriver::set_timer(Time time) {
  if (time != std::exchange(timer_at_, time)) arm(timer_, time);
}

void RankDriver::raise_alarm(std::string_view reason) {
  if (queues_.state.load() == RankState::aborted) return;
  queues_.abort_reason = to_text(reason);
  queues_.state.store(RankState::aborted);
  attachment_.doorbells->wake_thread(kControl);
}

void RankDriver::attend(Time until, const std::function<void()>& await_end) {
  Wait wait;
  {
    // It never waits for the lock, or the rank could seem paused.
    Lock lock(mutex_, std::try_to_lock);
    try {
      wait = work(lock, until);
    } catch (const std::bad_alloc&) {
      // Half a pass cannot be undone, so no caller may go on from it.
      raise_alarm("it ran out of memory between calls");
      return await_end();
    }
  }
  std::uint64_t expiries = 0;
  if (wait.until > clock_now() &&
      wait_any_readable({timer_.get(), wait.for_socket ? socket_.fd() : -1}, wait.until))
    std::ignore = read(timer_.get(), &expiries, sizeof expiries);
}

RankDriver::Wait RankDriver::work(Lock& lock, Time until) {
  const Time now = clock_now();
  // A waiter may be held up in the program's own code, and peers would take that for a dead link.
  // One that dozes may be in a hook or a signal handler, which only its absence shows.
  if (waiters_.load() != 0 && now - waiter_polled_at_.load() < kLongestGap) {
    if (lock && !bell_.has_dozers()) poll(now, 0);
    return {until};
  }
  if (!lock) return {std::min(until, now + kHandOverDelay)};
  if (timer_at_ <= now) timer_at_ = kNever;
  if (now < break_ends_) return {std::min(until, break_ends_)};
  if (now < pace_.trusted_until() - kNetStride && progress_.is_active()) {
    set_timer(pace_.trusted_until());
    return {until};
  }
  const std::uint32_t rings = bell_.doze();
  const ScopeExit rouses([&] { bell_.rouse(); });
  if (progress_.awaits_answer()) progress_.expect_datagram();
  const bool had_work = std::exchange(thread_has_work_, poll(now, 0));
  if (thread_has_work_) return {now};
  if (!progress_.is_active())
    return {std::min(until, progress_.deadline()), progress_.awaits_answer()};
  set_timer(kNever);
  const Duration nap = had_work && progress_.needs_socket() ? pace_.nap(now) : Duration{};
  if (nap != Duration{}) return {std::min(until, now + nap)};
  sleep(lock, Poller::progress_thread, rings, until);
  return {now};
}

void RankDriver::send_obituary() const {
  Counts counts{};
  socket_.copy_for(kControl, counts).send(Obituary(node_, clock_now()).datagrams());
}

void RankDriver::interrupt() {
  arm(timer_, clock_now());
  node_.waker.wake_rank(bell_);
}

}  // namespace landfall
