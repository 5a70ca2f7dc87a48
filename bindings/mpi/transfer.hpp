#pragma once

#include <exception>
#include <future>
#include <memory>
#include <mutex>
#include <optional>

#include "call.hpp"
#include "progress.hpp"
#include "scratch.hpp"
#include "teams.hpp"

namespace landfall::mpi {

/// Moves the blocks of one MPI call, as a step of its communicator's team. Contiguous blocks travel
/// from and to where they lie, and others are packed. If the copies would be large, run() takes
/// Rounds.
///
/// Either run() it, or start() it, test() or wait() until it is done, and finish() it. It can then
/// be started again.
class Transfer {
 public:
  Transfer(Scratch& scratch, Packer& packer, Call call)
      : scratch_(scratch), packer_(packer), call_(std::move(call)) {}

  const Call& call() const { return call_; }

  void run(Series& series, Progress& progress);

  void start(Series& series);
  /// Any thread may ask, since this makes no MPI call. Keeps a failure for finish().
  bool test();
  /// As test(), but false if another thread is at it.
  bool nudge();
  /// Sleeps until the step has ended. Where members disagreed on it, test() may still be false.
  void wait();
  /// Unpacks what was received, or throws why the call failed.
  void finish();

 private:
  template <class Launch>
  void begin(Series& series, bool vetoes, Launch launch);
  template <class Await>
  bool advance(Await is_done);
  Area packed_send();
  void resend(const Team& team, const std::vector<std::uint64_t>& incoming);
  void run_again(const Series& series, Progress& progress, bool wants_rounds);

  Scratch& scratch_;
  Packer& packer_;
  Call call_;
  std::uint64_t number_ = 0;  ///< In its series.
  bool vetoed_ = false;
  Scratch::Buffer packed_send_;
  Scratch::Buffer packed_receive_;
  std::vector<std::uint64_t> received_sizes_;  ///< Of the blocks that finish() unpacks.

  std::mutex mutex_;  ///< For what follows, which only a started call has.
  std::optional<Series> series_;
  std::optional<Plan> step_;
  std::future<void> resending_;
  std::exception_ptr failure_;
};

}  // namespace landfall::mpi
