#pragma once

#include <mpi.h>

#include <atomic>
#include <functional>
#include <future>
#include <mutex>
#include <span>
#include <thread>
#include <unordered_set>

#include "teams.hpp"

namespace landfall::mpi {

/// Keeps MPI moving while a rank is in carried calls, since MPI progresses only inside its own.
class Progress {
 public:
  /// `idle` is a communicator on which no message waits.
  Progress(MPI_Comm idle, Team world) : idle_(idle), world_(std::move(world)) {}

  // The program's requests and windows that MPI serves. A mistake here only costs time. Requests go
  // by their handles, since a program also completes inactive ones, and some whose start is unseen.
  void note_begun(MPI_Request request) noexcept;
  void note_ended(std::span<const MPI_Request> requests);
  bool is_pending(MPI_Request request);
  void note_windows(int more) { windows_ += more; }
  bool has_requests() const { return request_count_.load(std::memory_order_relaxed) > 0; }
  /// If so, a rank polls both libraries instead of sleeping in Landfall.
  bool mpi_is_busy() const { return has_requests() || windows_ > 0; }

  /// Runs MPI's progress engine once, unless this is a background thread.
  void probe();
  /// For each short call: MPI may have work that was not counted, such as a buffered send.
  void tick();

  /// Between two looks at something that is awaited.
  void pause() {
    probe();
    std::this_thread::yield();
  }

  /// For a loop of pause(), whose CPU time the timeline would take for the program's work.
  std::shared_ptr<void> count_as_waiting() const { return world_.count_as_waiting(); }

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
  std::mutex mutex_;
  std::unordered_set<MPI_Request> requests_;
  std::atomic<std::size_t> request_count_ = 0;
  std::atomic<int> windows_ = 0;
  std::atomic<unsigned> ticks_ = 0;
};

}  // namespace landfall::mpi
