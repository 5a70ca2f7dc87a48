#pragma once

#include <mpi.h>

#include <atomic>
#include <functional>
#include <future>
#include <thread>

#include "landfall/team.hpp"

namespace landfall::mpi {

/// Keeps MPI moving while a rank is in carried calls, since MPI progresses only inside its own.
class Progress {
 public:
  /// `idle` is a communicator on which no message waits.
  explicit Progress(MPI_Comm idle) : idle_(idle) {}

  /// Counts the program's requests and windows that MPI serves. A wrong count only costs time.
  void note_begun(int count = 1) { pending_.fetch_add(count, std::memory_order_relaxed); }
  void note_ended(int count);
  /// If so, a rank polls both libraries instead of sleeping in Landfall.
  bool mpi_is_busy() const { return pending_.load(std::memory_order_relaxed) > 0; }

  /// Runs MPI's progress engine once, unless this is a background thread.
  void probe();
  /// For each short call: MPI may have work that was not counted, such as a buffered send.
  void tick();

  template <class Done>
  void poll_until(Done done) {
    while (!done()) {
      probe();
      std::this_thread::yield();
    }
  }

  /// Team::run, but it polls if MPI is busy.
  void run(const Team& team, const Exchange& exchange);

  /// Runs `work` on a new thread, which calls no MPI and takes none of the program's signals.
  static std::future<void> in_background(const char* name, std::function<void()> work);

 private:
  MPI_Comm idle_;
  std::atomic<int> pending_ = 0;
  std::atomic<unsigned> ticks_ = 0;
};

}  // namespace landfall::mpi
