#include "fault_watch.hpp"

#include <fmt/core.h>
#include <poll.h>
#include <unistd.h>

#include <array>
#include <cstdio>

#include "base/watcher_thread.hpp"
#include "failure.hpp"
#include "landfall/last_flush.hpp"
#include "progress.hpp"

namespace landfall::mpi {
namespace {

/// The latest error comes 4.75 s after a fault, so one and a half of these fit into the 5 s.
constexpr std::chrono::milliseconds kLookPeriod(100);
/// A program with a handler of its own that has had no error by then may be stuck in MPI.
constexpr std::chrono::milliseconds kTimeToRaise(1000);
constexpr std::chrono::milliseconds kTimeToFlush(2000);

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
    : job_(job), watcher_(Progress::in_background(kWatcherThreadName, [this] { watch(); })) {}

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
  end_process_unless_handled(error.what());
}

void FaultWatch::end_process_unless_handled(const char* cause) {
  if (!pause(kLookPeriod / 2)) return;  // A carried call raises the error first, and names itself.
  if (Communicator::any_has_own_handler()) {
    if (pause(kTimeToRaise) && !job_failure_raised()) print(cause);
    return;
  }
  if (job_failure_handled()) return;
  if (!job_failure_raised()) print(cause);
  // Not MPI_Abort, since this thread may not call MPI, nor exit(), whose handlers may.
  detail::flush_within(takes_output(STDOUT_FILENO) ? kTimeToFlush : kLookPeriod / 2);
  ::_exit(EXIT_FAILURE);
}

}  // namespace landfall::mpi
