#include "requests.hpp"

#include <algorithm>
#include <chrono>

#include "base/watcher_thread.hpp"
#include "runtime.hpp"

namespace landfall::mpi {
namespace {

constexpr auto kWatchPeriod = std::chrono::milliseconds(25);
constexpr auto kResendingPeriod = std::chrono::milliseconds(1);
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
      watched_(runtime.size_rule.watch(call, *communicator_)),
      transfer_(runtime.job, runtime.scratch, runtime.packer, with_own_types(std::move(call))),
      sample_(sample),
      is_persistent_(persistent) {}

void Request::open() {
  if (!is_persistent_) return start();
  own_series_ = communicator_->series.make_persistent();
}

void Request::check_startable() const {
  if (active_) throw Failure(MPI_ERR_REQUEST, "the request is active already");
}

void Request::start() {
  check_startable();
  if (is_persistent()) sample_.began = Sample::Clock::now();
  transfer_.start(is_persistent() ? *own_series_ : communicator_->series);
  active_ = true;
  ended_ = false;
}

bool Request::test() {
  if (ended_) return true;
  if (!transfer_.test()) return false;
  ended_ = true;
  watched_.reset();
  code_ = MPI_SUCCESS;
  try {
    transfer_.finish();
    runtime_.record(sample_);
  } catch (const std::exception& error) {
    code_ = code_for(name(), communicator_->handle(), error);
  }
  return true;
}

void Request::wait() {
  if (!runtime_.progress.mpi_is_busy()) transfer_.wait();
  runtime_.progress.await_carried(name(), [&] { return test(); });
}

Transfer::Need Request::nudge() {
  runtime_.job.check();
  return transfer_.nudge();
}

Requests::Requests(OwnSelf& own_self)
    : own_self_(own_self),
      watcher_(Progress::in_background(kWatcherThreadName, [this] { watch(); })) {}

MPI_Request Requests::add(std::unique_ptr<Request> request) {
  Request& added = *request;
  const bool is_persistent = added.is_persistent();
  MPI_Request handle = own_self_.make_handle(is_persistent);
  try {
    {
      const std::scoped_lock lock(mutex_);
      live_.emplace(handle, std::move(request));
      count_ = live_.size();
    }
    added.open();
  } catch (...) {
    drop(handle, is_persistent);
    throw;
  }
  if (!is_persistent) note_started();
  return handle;
}

Request* Requests::find(MPI_Request handle) {
  if (empty()) return nullptr;
  const std::scoped_lock lock(mutex_);
  const auto found = live_.find(handle);
  return found != live_.end() ? found->second.get() : nullptr;
}

void Requests::remove(MPI_Request& handle) { drop(handle, find(handle)->is_persistent()); }

void Requests::drop(MPI_Request& handle, bool is_persistent) {
  std::unique_lock lock(mutex_);
  const auto request = live_.extract(handle);
  count_ = live_.size();
  lock.unlock();
  own_self_.free_handle(handle, is_persistent);
}

/// A step ends by itself. But if the members disagreed on it, all must resend, also one that is
/// blocked in some other MPI call until a peer's request completes.
void Requests::watch() {
  using Clock = std::chrono::steady_clock;
  std::unique_lock lock(mutex_);
  Transfer::Need need = Transfer::Need::nothing;
  for (Clock::duration work{};;) {
    watcher_changed_.wait(lock, [&] { return watcher_state_ != Watcher::idle; });
    // The caller is likely to attend to a request that it has just started.
    const auto is_stopped = [&] { return watcher_state_ == Watcher::stopped; };
    const auto period = need == Transfer::Need::haste ? kResendingPeriod : kWatchPeriod;
    if (watcher_changed_.wait_for(lock, period + kRestPerWork * work, is_stopped)) return;
    const Clock::time_point began = Clock::now();
    need = Transfer::Need::nothing;
    for (const auto& [handle, request] : live_) need = std::max(need, request->nudge());
    watcher_state_ = need == Transfer::Need::nothing ? Watcher::idle : Watcher::busy;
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
