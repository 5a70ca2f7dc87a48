#pragma once

#include <mpi.h>

#include <atomic>
#include <functional>
#include <future>
#include <thread>

#include "teams.hpp"

namespace landfall::mpi {

/// Keeps MPI moving while a rank is in carried calls, since MPI progresses only inside its own.
class Progress {
 public:
  /// `idle` is a communicator on which no message waits.
  Progress(MPI_Comm idle, Team world) : idle_(idle), world_(std::move(world)) {}

  /// Counts the program's requests and windows that MPI serves. A wrong count only costs time.
  void note_begun(int count = 1) { pending_.fetch_add(count, std::memory_order_relaxed); }
  void note_ended(int count);
  /// If so, a rank polls both libraries instead of sleeping in Landfall.
  bool mpi_is_busy() const { return pending_.load(std::memory_order_relaxed) > 0; }

  /// Runs MPI's progress engine once, unless this is a background thread.
  void probe();
  /// For each short call: MPI may have work that was not counted, such as a buffered send.
  void tick();

  /// Between two looks at something that is awaited.
  void pause() {
    probe();
    std::this_thread::yield();
  }

  /// Polls until `done`. The rank counts as waiting in the call `name` when the job looks for a
  /// deadlock, so the call must be one that no message of MPI's can end.
  template <class Done>
  void await_carried(const char* name, Done done) {
    if (done()) return;
    const auto pause_and_look = [&] {
      pause();
      return done();
    };
    world_.poll_until(name, std::cref(pause_and_look));
  }

  /// Team::run, but it polls if MPI is busy.
  void run(const Team& team, const Exchange& exchange);

  /// Runs `work` on a new thread, which calls no MPI and takes none of the program's signals.
  static std::future<void> in_background(const char* name, std::function<void()> work);

 private:
  MPI_Comm idle_;
  Series world_;
  std::atomic<int> pending_ = 0;
  std::atomic<unsigned> ticks_ = 0;
};

}  // namespace landfall::mpi
