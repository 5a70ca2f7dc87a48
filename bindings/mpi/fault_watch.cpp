#include "fault_watch.hpp"

#include <fmt/core.h>
#include <poll.h>
#include <unistd.h>

#include <array>
#include <cstdio>

#include "base/watcher_thread.hpp"
#include "failure.hpp"
#include "landfall/last_flush.hpp"
#include "own_calls.hpp"
#include "progress.hpp"
#include "settings/settings.hpp"

namespace landfall::mpi {
namespace {

/// The latest error comes 4.75 s after a fault, so one and a half of these fit into the 5 s.
constexpr std::chrono::milliseconds kLookPeriod(100);
/// A program with a handler of its own that has had no error by then may be stuck in MPI.
constexpr std::chrono::milliseconds kTimeToRaise(1000);
/// For a rank that has had its error, and may wait for another survivor, or that polls.
constexpr std::chrono::seconds kTimeToRecover(5);
constexpr std::chrono::milliseconds kTimeToFlush(2000);

std::optional<Duration> given_grace() {
  if (!environment_value("LANDFALL_GRACE")) return std::nullopt;
  return settings_from_environment().grace;
}

/// A reader that has stalled must not keep the rank alive.
bool takes_output(int fd) {
  pollfd room{fd, POLLOUT, 0};
  return ::poll(&room, 1, static_cast<int>(kLookPeriod.count() / 2)) > 0;
}

/// Uses neither the heap nor a stream's lock. The program may have run out of one, or hold the
/// other.
void print(const char* cause) {
  std::array<char, 2048> line{};
  const char* end = fmt::format_to_n(line.data(), line.size(),
                                     "landfall: MPI_COMM_WORLD has failed: {:.2000}\n", cause)
                        .out;
  if (takes_output(STDERR_FILENO))
    std::ignore = ::write(STDERR_FILENO, line.data(), end - line.data());
}

}  // namespace

FaultWatch::FaultWatch(const Job& job)
    : job_(job),
      grace_(given_grace()),
      watcher_(Progress::in_background(kWatcherThreadName, [this] { watch(); })) {}

void FaultWatch::stop() {
  if (!watcher_.valid()) return;
  stop_.set_value();
  watcher_ = {};  // This waits for the thread.
}

bool FaultWatch::pause(std::chrono::milliseconds time) const {
  return stopped_.wait_for(time) == std::future_status::timeout;
}

void FaultWatch::watch() try {
  while (pause(kLookPeriod)) {
    // OpenSHMEM notices the same fault, and knows whether it is a shmem_global_exit.
    if (!detail::is_watched_as_a_pe()) job_.check();
  }
} catch (const std::exception& error) {
  const auto* own = dynamic_cast<const Error*>(&error);
  end_process_unless_handled(error.what(), own != nullptr && own->code() != Code::rank_aborted);
}

void FaultWatch::tell(const char* cause) {
  if (!job_failure_raised() && !std::exchange(has_told_, true)) print(cause);
}

// It counts its pauses, which leaves out a suspension.
bool FaultWatch::await_standstill(const char* cause, bool is_a_rank_lost) {
  constexpr auto kPause = kLookPeriod / 2;
  for (Duration all{}, still{};;) {
    const std::uint64_t ended = OwnCalls::ended;
    const bool is_blocked = OwnCalls::begun != ended;
    OwnCalls::has_polled = false;
    if (!pause(kPause)) return false;
    all += kPause;
    if (all >= kTimeToRaise) tell(cause);
    const bool waits = OwnCalls::ended == ended && (is_blocked || OwnCalls::has_polled);
    still = waits ? still + kPause : Duration{};
    const bool is_unaware = is_blocked && !job_failure_raised();
    if (waits && is_a_rank_lost &&
        still >= grace_.value_or(is_unaware ? kLookPeriod : kTimeToRecover))
      return true;
  }
}

void FaultWatch::end_process_unless_handled(const char* cause, bool is_a_rank_lost) {
  if (!pause(kLookPeriod / 2)) return;  // A carried call raises the error first, and names itself.
  if (Communicator::any_has_own_handler() || job_failure_handled()) {
    if (!await_standstill(cause, is_a_rank_lost)) return;
    tell(cause);
    print("this rank waits in one of MPI's own calls, which no error can reach, and so it ends");
  }
  tell(cause);
  // Not MPI_Abort, since this thread may not call MPI, nor exit(), whose handlers may.
  detail::flush_within(takes_output(STDOUT_FILENO) ? kTimeToFlush : kLookPeriod / 2);
  ::_exit(EXIT_FAILURE);
}

}  // namespace landfall::mpi
