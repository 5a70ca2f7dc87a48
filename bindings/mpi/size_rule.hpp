#pragma once

#include <condition_variable>
#include <future>
#include <list>
#include <memory>
#include <mutex>
#include <vector>

#include "call.hpp"
#include "landfall/job.hpp"
#include "progress.hpp"
#include "teams.hpp"

namespace landfall::mpi {

/// LANDFALL_MPI_MIN_BLOCK. Members choose by their room and without a message, so they part ways if
/// only some have room beyond the limit. No local rule avoids that, but this one notices it: a rank
/// shows how many calls it has left, and one that carries a call looks there as it waits.
class SizeRule {
 public:
  /// As many communicators as Open MPI or MPICH gives a process. Each place has two words.
  static constexpr std::size_t kPlaces = 65535;
  static constexpr std::size_t kHeapBytes = 2 * (kPlaces + 1) * sizeof(std::uint64_t);

  /// Collective.
  SizeRule(Job& job, Progress& progress, std::uint64_t least_block_bytes);
  ~SizeRule() { stop_watching(); }

  /// Keeps a call that only some members carry from matching another of the rest. Its history and
  /// tag stand for how many calls the rank has left, carried and made persistent before it.
  void mark(Call& call, const Communicator& communicator) const;

  /// Whether the call goes to MPI. If so it is counted, and must be made.
  bool leaves(const Call& call, const std::shared_ptr<Communicator>& communicator);
  /// For a call that was left, and gave `status`. One that MPI refused on this rank may be
  /// repeated.
  void note_failure(int status, const std::shared_ptr<Communicator>& communicator);
  /// For a non-blocking call that was left. Its `request` may outlast the communicator.
  void note_begun(MPI_Request request, const Communicator& communicator);

  /// For a call that is carried. While the result lives, the job ends if another member is seen to
  /// have left that call. Null if none can have.
  std::shared_ptr<void> watch(const Call& call, const Communicator& communicator);

  void stop_watching();

 private:
  using Clock = std::chrono::steady_clock;

  /// If members part ways, one that carries is followed by one that leaves.
  struct Doubt {
    std::uint64_t standing;
    std::uint64_t name;
    int successor;  ///< In the world.
    Clock::time_point began;
    Clock::time_point due;
  };

  struct Place {
    std::weak_ptr<Communicator> owner;
    /// A rank that has left one call more than another member cannot end its last.
    MPI_Request last_request = MPI_REQUEST_NULL;
  };

  bool applies_to(const Call& call) const;
  std::uint64_t* words() const;
  std::uint64_t* whole_name(std::size_t place) const;
  std::size_t take_place(const std::shared_ptr<Communicator>& communicator);
  void show(const std::shared_ptr<Communicator>& communicator);
  std::vector<std::uint64_t> shown_by(int rank) const;
  void look_until_stopped(Clock::duration longest_gap);

  Job& job_;
  Progress& progress_;
  std::uint64_t least_block_bytes_;
  Allocation left_;  ///< How many places are in use, each one's standing, and each whole name.
  std::vector<Place> places_;
  std::size_t turn_ = 0;
  Clock::time_point began_;  ///< About the same moment on every rank.
  std::mutex mutex_;
  std::list<Doubt> doubts_;
  bool is_stopped_ = false;
  std::condition_variable stopped_;
  std::future<void> watcher_;
};

}  // namespace landfall::mpi
