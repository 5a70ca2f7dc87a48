#pragma once

#include <functional>
#include <thread>

#include "base/silence.hpp"
#include "runtime/attachment.hpp"

namespace landfall {

/// The library's own thread in a rank. It shows the engine that the rank is alive, watches the
/// engine in turn, and casts the votes of started plans.
class ProgressThread {
 public:
  /// `cast_votes` must not block, or the rank would seem paused. If it returns false it runs again.
  ProgressThread(const Attachment& attachment, RankQueues& queues,
                 std::function<bool()> cast_votes);
  ProgressThread(const ProgressThread&) = delete;
  ProgressThread& operator=(const ProgressThread&) = delete;
  ~ProgressThread();

  /// Why the job is over, if it is. Once it is, nothing more lands.
  std::optional<Cause> failure() const;
  bool is_over() const {
    return status_.ending.load() != NodeStatus::Ending::none || lost_.load() != Loss::none;
  }

 private:
  enum class Loss { none, died, paused };

  void run();
  void watch_engine(Time now);

  const Attachment& attachment_;
  NodeStatus& status_;
  RankQueues& queues_;
  std::function<bool()> cast_votes_;
  Pulse engine_pulse_;
  std::atomic<Loss> lost_ = Loss::none;
  std::atomic<bool> stopping_ = false;
  std::thread thread_;
};

}  // namespace landfall
