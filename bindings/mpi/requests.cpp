#include "requests.hpp"

#include "runtime.hpp"

namespace landfall::mpi {
namespace {

constexpr auto kWatchPeriod = std::chrono::milliseconds(100);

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

MPI_Request Requests::add(std::unique_ptr<Request> request) {
  MPI_Request handle = MPI_REQUEST_NULL;
  check(PMPI_Recv_init(nullptr, 0, MPI_BYTE, 0, 0, communicator_, &handle));
  const std::scoped_lock lock(mutex_);
  if (!watcher_.valid()) watcher_ = Progress::in_background([this] { watch(); });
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
  const std::future<void> stopped = stop_.get_future();
  while (stopped.wait_for(kWatchPeriod) == std::future_status::timeout) {
    const std::scoped_lock lock(mutex_);
    for (const auto& [handle, request] : live_) request->nudge();
  }
}

void Requests::stop_watching() {
  stop_.set_value();
  watcher_ = {};
}

}  // namespace landfall::mpi
