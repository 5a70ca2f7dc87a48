#pragma once

#include <mpi.h>

#include <atomic>
#include <future>
#include <memory>
#include <mutex>
#include <optional>
#include <unordered_map>

#include "base/fd.hpp"
#include "progress.hpp"
#include "report.hpp"
#include "transfer.hpp"

namespace landfall::mpi {

class Runtime;

/// A non-blocking or persistent call that the library carries.
class Request {
 public:
  /// `series` is the communicator's. The request is inactive until start().
  Request(Runtime& runtime, MPI_Comm communicator, const std::shared_ptr<Series>& series, Call call,
          const Sample& sample, bool persistent);

  bool is_persistent() const { return own_series_.has_value(); }
  bool is_active() const { return active_; }
  /// Whose error handler gets a failure: MPI_COMM_WORLD's, once the request's own is freed.
  MPI_Comm communicator() const { return series_.expired() ? MPI_COMM_WORLD : communicator_; }

  void start();
  /// True once the call has ended, and the program's buffer holds its result.
  bool test();
  void wait();
  /// MPI_SUCCESS, or the code of the failure with which the call has ended.
  int code() const { return code_; }
  void deactivate() { active_ = false; }

  /// For a thread that must not call MPI.
  void nudge() { transfer_.nudge(); }

 private:
  Runtime& runtime_;
  MPI_Comm communicator_;
  std::weak_ptr<Series> series_;
  std::optional<Series> own_series_;  ///< Members may start persistent calls in any order.
  Transfer transfer_;
  Sample sample_;
  bool active_ = false;
  bool ended_ = false;
  int code_ = MPI_SUCCESS;
};

/// The carried requests, by their handles. A handle is a persistent receive that is never started:
/// MPI converts it for Fortran, and passes over it in an array of requests.
class Requests {
 public:
  /// `communicator` is the library's own.
  explicit Requests(MPI_Comm communicator);
  ~Requests() { stop_watching(); }

  MPI_Request add(std::unique_ptr<Request> request);
  /// Null for a request of MPI's own.
  Request* find(MPI_Request handle);
  bool empty() const { return count_.load(std::memory_order_relaxed) == 0; }
  /// Sets the handle to MPI_REQUEST_NULL.
  void remove(MPI_Request& handle);

  void stop_watching();

 private:
  void watch();

  MPI_Comm communicator_;
  std::atomic<std::size_t> count_ = 0;
  std::mutex mutex_;
  std::unordered_map<MPI_Request, std::unique_ptr<Request>> live_;
  enum class Watcher : std::uint8_t { idle, busy, stopped } watcher_state_ = Watcher::idle;
  Fd bell_;
  std::future<void> watcher_;
};

}  // namespace landfall::mpi
