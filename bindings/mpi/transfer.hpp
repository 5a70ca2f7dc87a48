#pragma once

#include <exception>
#include <memory>
#include <mutex>
#include <optional>

#include "call.hpp"
#include "mismatch.hpp"
#include "progress.hpp"
#include "rounds.hpp"
#include "scratch.hpp"
#include "teams.hpp"

namespace landfall::mpi {

/// Moves the blocks of one MPI call, as a step of its communicator's team. Contiguous blocks travel
/// from and to where they lie, and others are packed. If the copies would be large, run() takes
/// Rounds.
///
/// Either run() it, or start() it, test() or wait() until it is done, and finish() it. It can then
/// be started again. An error before its first step leaves no trace, and any later one that the
/// other members would not get ends the job.
class Transfer {
 public:
  /// How soon nudge() should follow.
  enum class Need : std::uint8_t { nothing, a_look, haste };

  Transfer(Job& job, Scratch& scratch, Packer& packer, Call call)
      : job_(job), scratch_(scratch), packer_(packer), call_(std::move(call)) {}

  const Call& call() const { return call_; }

  /// False on all members if they have agreed to leave the call to MPI.
  bool run(const Series& series, Progress& progress);

  void start(const Series& series);
  /// Any thread may ask, since this makes no MPI call. Keeps a failure for finish().
  bool test();
  /// As test(), unless another thread is at it.
  Need nudge();
  /// Sleeps until test() is true.
  void wait();
  /// Unpacks what was received, or throws why the call failed.
  void finish();

 private:
  /// What follows a veto or a mismatch. Its team is for this call alone, since later calls may have
  /// begun.
  struct Retry {
    Team team;
    Negotiation negotiation;
    bool has_resent = false;
  };

  template <class Launch>
  void begin(const Series& series, bool vetoes, Launch launch);
  template <class Await>
  bool advance(Await is_done);
  template <class Await>
  bool run_steps(Await is_done);
  Area packed_send();
  bool lands_in_place() const { return call_.receive.plain() && !call_.keeps_own_block; }
  Retry make_retry(const Series& series, RoundsVote vote) const;
  template <class Launch>
  void resend(const Team& team, const std::vector<std::uint64_t>& incoming, Launch launch);
  bool run_again(const Series& series, Progress& progress, int needed_rounds,
                 Rounds::Buffers& buffers);

  Job& job_;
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
  std::optional<Retry> retry_;
  std::optional<Plan> step_;
  std::exception_ptr failure_;
};

}  // namespace landfall::mpi
