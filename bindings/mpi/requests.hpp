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
  /// The request is of no use until open().
  Request(Runtime& runtime, std::shared_ptr<Communicator> communicator, Call call,
          const Sample& sample, bool persistent);

  bool is_persistent() const { return is_persistent_; }
  /// Larger for one that was made later.
  std::uint64_t serial() const { return serial_; }
  bool is_active() const { return active_; }
  const std::shared_ptr<Communicator>& communicator() const { return communicator_; }

  /// Starts a non-blocking call, or takes a persistent one's place in the members' order.
  void open();
  /// Throws a Failure if start() would be misuse.
  void check_startable() const;
  void start();
  /// True once the call has ended, and the program's buffer holds its result.
  bool test();
  void wait();
  /// MPI_SUCCESS, or the code of the failure with which the call has ended.
  int code() const { return code_; }
  bool has_ended() const { return ended_; }
  bool has_failed() const { return ended_ && code_ != MPI_SUCCESS; }
  const char* name() const { return kCalls.at(sample_.function).name.data(); }
  void deactivate() { active_ = false; }

  /// For a thread that must not call MPI. Throws once the job has failed.
  Transfer::Need nudge();

 private:
  static inline std::atomic<std::uint64_t> made = 0;

  std::uint64_t serial_ = ++made;
  Runtime& runtime_;
  std::shared_ptr<Communicator> communicator_;
  std::optional<Series> own_series_;  ///< Members may start persistent calls in any order.
  std::shared_ptr<void> watched_;     ///< By the SizeRule, until the call has ended once.
  Transfer transfer_;
  Sample sample_;
  bool is_persistent_;
  bool active_ = false;
  bool ended_ = false;
  int code_ = MPI_SUCCESS;
};

/// The carried requests, by their handles.
class Requests {
 public:
  explicit Requests(OwnSelf& own_self);
  ~Requests() { stop_watching(); }

  /// Opens the request, last of all, so that a failure leaves no trace.
  MPI_Request add(std::unique_ptr<Request> request);
  /// Null for a request of MPI's own.
  Request* find(MPI_Request handle);
  bool empty() const { return count_.load(std::memory_order_relaxed) == 0; }
  /// Sets the handle to MPI_REQUEST_NULL.
  void remove(MPI_Request& handle);

  /// Follows each start of a persistent request.
  void note_started();
  void stop_watching();

 private:
  void drop(MPI_Request& handle, bool is_persistent);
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
