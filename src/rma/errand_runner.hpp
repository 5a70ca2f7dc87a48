#pragma once

#include <mutex>

#include "shm/node.hpp"

namespace landfall {

/// A rank's side of its Errands. No other process can reach its memory with an atomic instruction,
/// or store a word there exactly once.
class ErrandRunner {
 public:
  ErrandRunner(const Node& node, int local)
      : node_(node), local_(local), queues_(*node.ranks[local].queues) {}

  /// Carries out what has been asked. False if that was nothing. One thread calls it.
  bool run();
  /// Waits for an access that is under way. None begins once the node has halted.
  void await_access() { const std::scoped_lock lock(mutex_); }

 private:
  bool carry_out(const Errand& errand, std::byte* data);

  const Node& node_;
  int local_;
  RankQueues& queues_;
  std::recursive_mutex mutex_;  ///< A handler of SIGSEGV may abort the job from within an access.
  bool has_stopped_ = false;
};

}  // namespace landfall
