#pragma once

#include <mpi.h>

#include <atomic>
#include <condition_variable>
#include <future>
#include <memory>
#include <mutex>
#include <optional>
#include <unordered_map>

#include "progress.hpp"
#include "report.hpp"
#include "transfer.hpp"

namespace landfall::mpi {

class Runtime;

/// A non-blocking or persistent call that the library carries.
class Request {
 public:
  /// The request is inactive until start().
  Request(Runtime& runtime, std::shared_ptr<Communicator> communicator, Call call,
          const Sample& sample, bool persistent);

  bool is_persistent() const { return own_series_.has_value(); }
  bool is_active() const { return active_; }
  const std::shared_ptr<Communicator>& communicator() const { return communicator_; }

  void start();
  /// True once the call has ended, and the program's buffer holds its result.
  bool test();
  void wait();
  /// MPI_SUCCESS, or the code of the failure with which the call has ended.
  int code() const { return code_; }
  void deactivate() { active_ = false; }

  /// For a thread that must not call MPI. True if the request needs no more of that.
  bool nudge() { return transfer_.nudge(); }

 private:
  Runtime& runtime_;
  std::shared_ptr<Communicator> communicator_;
  std::optional<Series> own_series_;  ///< Members may start persistent calls in any order.
  Transfer transfer_;
  Sample sample_;
  bool active_ = false;
  bool ended_ = false;
  int code_ = MPI_SUCCESS;
};

/// The carried requests, by their handles.
class Requests {
 public:
  explicit Requests(OwnSelf& own_self);
  ~Requests() { stop_watching(); }

  MPI_Request add(std::unique_ptr<Request> request);
  /// Null for a request of MPI's own.
  Request* find(MPI_Request handle);
  bool empty() const { return count_.load(std::memory_order_relaxed) == 0; }
  /// Sets the handle to MPI_REQUEST_NULL.
  void remove(MPI_Request& handle);

  /// Follows each start of a request that has been added.
  void note_started();
  void stop_watching();

 private:
  void watch();

  OwnSelf& own_self_;
  std::atomic<std::size_t> count_ = 0;
  std::mutex mutex_;
  std::unordered_map<MPI_Request, std::unique_ptr<Request>> live_;
  enum class Watcher : std::uint8_t { idle, busy, stopped } watcher_state_ = Watcher::idle;
  std::condition_variable watcher_changed_;
  std::future<void> watcher_;
};

}  // namespace landfall::mpi
