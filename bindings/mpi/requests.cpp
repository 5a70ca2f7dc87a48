#include "requests.hpp"

#include <algorithm>
#include <chrono>

#include "base/watcher_thread.hpp"
#include "runtime.hpp"

namespace landfall::mpi {
namespace {

constexpr auto kWatchPeriod = std::chrono::milliseconds(25);
/// With very many requests, the watcher rests this many times as long as it has worked.
constexpr int kRestPerWork = 20;

Call with_own_types(Call call) {
  call.send.keep_types();
  call.receive.keep_types();
  return call;
}

}  // namespace

Request::Request(Runtime& runtime, std::shared_ptr<Communicator> communicator, Call call,
                 const Sample& sample, bool persistent)
    : runtime_(runtime),
      communicator_(std::move(communicator)),
      transfer_(runtime.scratch, runtime.packer, with_own_types(std::move(call))),
      sample_(sample) {
  Series& series = communicator_->series;
  if (persistent) own_series_.emplace(series.team_for(series.calls++));
}

void Request::start() {
  if (active_) throw Failure(MPI_ERR_REQUEST, "the request is active already");
  if (is_persistent()) sample_.began = Sample::Clock::now();
  transfer_.start(is_persistent() ? *own_series_ : communicator_->series);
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
    code_ = code_for(kCalls.at(sample_.function).name.data(), communicator_->handle(), error);
  }
  return true;
}

void Request::wait() {
  if (!runtime_.progress.mpi_is_busy()) transfer_.wait();
  runtime_.progress.poll_until([&] { return test(); });
}

Requests::Requests(OwnSelf& own_self)
    : own_self_(own_self),
      watcher_(Progress::in_background(kWatcherThreadName, [this] { watch(); })) {}

MPI_Request Requests::add(std::unique_ptr<Request> request) {
  MPI_Request handle = own_self_.make_handle(request->is_persistent());
  const std::scoped_lock lock(mutex_);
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
  own_self_.free_handle(handle, request.mapped()->is_persistent());
}

/// A step ends by itself. But if the members disagreed on it, all must resend, also one that is
/// blocked in some other MPI call until a peer's request completes.
void Requests::watch() {
  using Clock = std::chrono::steady_clock;
  std::unique_lock lock(mutex_);
  for (Clock::duration work{};;) {
    watcher_changed_.wait(lock, [&] { return watcher_state_ != Watcher::idle; });
    // The caller is likely to attend to a request that it has just started.
    const auto is_stopped = [&] { return watcher_state_ == Watcher::stopped; };
    if (watcher_changed_.wait_for(lock, kWatchPeriod + kRestPerWork * work, is_stopped)) return;
    const Clock::time_point began = Clock::now();
    watcher_state_ = Watcher::idle;
    for (const auto& [handle, request] : live_) {
      if (!request->nudge()) watcher_state_ = Watcher::busy;
    }
    work = std::min<Clock::duration>(Clock::now() - began, kWatchPeriod);
  }
}

void Requests::note_started() {
  const std::scoped_lock lock(mutex_);
  if (watcher_state_ != Watcher::idle) return;
  watcher_state_ = Watcher::busy;
  watcher_changed_.notify_one();
}

void Requests::stop_watching() {
  {
    const std::scoped_lock lock(mutex_);
    watcher_state_ = Watcher::stopped;
  }
  watcher_changed_.notify_one();
  watcher_.wait();
}

}  // namespace landfall::mpi
