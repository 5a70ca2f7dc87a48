#include "requests.hpp"

#include <sys/eventfd.h>

#include <algorithm>

#include "base/clock.hpp"
#include "base/waiting.hpp"
#include "runtime.hpp"

namespace landfall::mpi {
namespace {

// The period grows while requests stay open: a thread that is seen to run hides a deadlock.
constexpr Duration kShortestWatchPeriod = std::chrono::milliseconds(100);
constexpr Duration kLongestWatchPeriod = std::chrono::seconds(10);

Call with_own_types(Call call) {
  call.send.keep_types();
  call.receive.keep_types();
  return call;
}

}  // namespace

Request::Request(Runtime& runtime, MPI_Comm communicator, const std::shared_ptr<Series>& series,
                 Call call, const Sample& sample, bool persistent)
    : runtime_(runtime),
      communicator_(communicator),
      series_(series),
      transfer_(runtime.scratch, runtime.packer, with_own_types(std::move(call))),
      sample_(sample) {
  if (persistent) own_series_.emplace(series->team_for(series->calls++));
}

void Request::start() {
  if (active_) throw Failure(MPI_ERR_REQUEST, "the request is active already");
  if (is_persistent()) sample_.began = Sample::Clock::now();
  transfer_.start(is_persistent() ? *own_series_ : *series_.lock());
  active_ = true;
  ended_ = false;
}

bool Request::test() {
  if (ended_) return true;
  if (!transfer_.test()) return false;
  ended_ = true;
  code_ = MPI_SUCCESS;
  try {
    transfer_.finish();
    runtime_.record(sample_);
  } catch (const std::exception& error) {
    code_ = code_for(kCalls.at(sample_.function).name.data(), communicator(), error);
  }
  return true;
}

void Request::wait() {
  if (!runtime_.progress.mpi_is_busy()) transfer_.wait();
  runtime_.progress.poll_until([&] { return test(); });
}

Requests::Requests(MPI_Comm communicator)
    : communicator_(communicator),
      bell_(checked(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "create an event")),
      watcher_(Progress::in_background([this] { watch(); })) {}

MPI_Request Requests::add(std::unique_ptr<Request> request) {
  MPI_Request handle = MPI_REQUEST_NULL;
  check(PMPI_Recv_init(nullptr, 0, MPI_BYTE, 0, 0, communicator_, &handle));
  const std::scoped_lock lock(mutex_);
  if (std::exchange(watcher_state_, Watcher::busy) == Watcher::idle) eventfd_write(bell_.get(), 1);
  live_.emplace(handle, std::move(request));
  ++count_;
  return handle;
}

Request* Requests::find(MPI_Request handle) {
  if (empty()) return nullptr;
  const std::scoped_lock lock(mutex_);
  const auto found = live_.find(handle);
  return found != live_.end() ? found->second.get() : nullptr;
}

void Requests::remove(MPI_Request& handle) {
  std::unique_lock lock(mutex_);
  const auto request = live_.extract(handle);
  --count_;
  lock.unlock();
  LANDFALL_OWN(MPI_Request_free)(&handle);
}

/// A step ends by itself. But if the members disagreed on it, all must resend, also one that is
/// blocked in some other MPI call until a peer's request completes.
void Requests::watch() {
  Duration period = kShortestWatchPeriod;
  for (Time next = kNever;;) {
    eventfd_t rings = 0;
    if (wait_readable(bell_, next)) eventfd_read(bell_.get(), &rings);
    const std::scoped_lock lock(mutex_);
    if (watcher_state_ == Watcher::stopped) return;
    // A ring only says that there is a new request, which its caller is likely to attend to.
    if (rings == 0) {
      for (const auto& [handle, request] : live_) request->nudge();
      if (live_.empty()) watcher_state_ = Watcher::idle;
    }
    period = rings != 0 ? kShortestWatchPeriod : std::min(2 * period, kLongestWatchPeriod);
    next = watcher_state_ == Watcher::idle ? kNever : clock_now() + period;
  }
}

void Requests::stop_watching() {
  {
    const std::scoped_lock lock(mutex_);
    watcher_state_ = Watcher::stopped;
  }
  eventfd_write(bell_.get(), 1);
  watcher_.wait();
}

}  // namespace landfall::mpi
