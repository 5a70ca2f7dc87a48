#pragma once

#include <condition_variable>
#include <future>
#include <list>
#include <memory>
#include <mutex>

#include "call.hpp"
#include "landfall/job.hpp"
#include "teams.hpp"

namespace landfall::mpi {

/// LANDFALL_MPI_MIN_BLOCK. Members choose by their room and without a message, so they part ways if
/// only some have room beyond the limit. No local rule avoids that, but this one notices it: a rank
/// shows which calls it has left, and one that carries a call looks there as it waits.
class SizeRule {
 public:
  /// Collective.
  SizeRule(Job& job, std::uint64_t least_block_bytes);
  ~SizeRule() { stop_watching(); }

  /// Whether the call goes to MPI. If so it is counted, and must be made.
  bool leaves(const Call& call, Communicator& communicator);

  /// For a call that is carried. While the result lives, the job ends if another member is seen to
  /// have left that call. Null if none can have.
  std::shared_ptr<void> watch(const Call& call, const Communicator& communicator);

  void stop_watching();

 private:
  using Clock = std::chrono::steady_clock;

  /// If members part ways, one that carries is followed by one that leaves.
  struct Doubt {
    std::uint64_t call;
    int successor;  ///< In the world.
    Clock::time_point began;
    Clock::time_point due;
  };

  bool applies_to(const Call& call) const;
  std::uint64_t* place_of(std::uint64_t call) const;
  void look_until_stopped();

  Job& job_;
  std::uint64_t least_block_bytes_;
  Allocation left_;          ///< The names of recent calls, each in its place_of().
  Clock::time_point began_;  ///< About the same moment on every rank.
  std::mutex mutex_;
  std::list<Doubt> doubts_;
  bool is_stopped_ = false;
  std::condition_variable stopped_;
  std::future<void> watcher_;
};

}  // namespace landfall::mpi
