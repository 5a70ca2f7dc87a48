#pragma once

#include <sys/types.h>

#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "base/fd.hpp"
#include "base/time.hpp"
#include "bootstrap/answer_board.hpp"
#include "bootstrap/fields.hpp"
#include "launcher/bulletins.hpp"
#include "launcher/launch.hpp"
#include "launcher/outcome.hpp"
#include "launcher/rendezvous/rendezvous.hpp"
#include "launcher/restart/checkpoint_service.hpp"

namespace landfall {

/// Serves Bootstrap to this machine's ranks. Once all have asked, their bytes go to the rendezvous
/// as one part, and its answer goes on the board. MPI's fences take the same way. Other requests go
/// to the outcome, or to `checkpoints` if the job may restart.
class GatherService {
 public:
  GatherService(const Launch& launch, Duration timeout, Rendezvous& rendezvous, Outcome& outcome,
                CheckpointService* checkpoints);

  int fd() const { return socket_.get(); }
  int ranks_socket() const { return ranks_socket_.get(); }
  int board_fd() const { return board_fd_.get(); }
  AnswerBoard& board() { return board_; }
  Bulletins& bulletins() { return bulletins_; }

  /// Takes in the ranks' requests, and checks the deadline.
  void advance(Time now);
  Time deadline() const;
  /// As in Rendezvous.
  void excuse(Duration pause) { put_off(deadline_, pause); }

  /// The answer to a kMayRestartRequest.
  void set_may_restart(bool may) { may_restart_ = may; }
  /// Whether the last job of a rank here has failed.
  bool has_halted() const { return !have_halted_.empty(); }

  void answer(std::string_view bytes);
  /// No gather can succeed any more. That is a failure only if one is under way, or begins later.
  /// It then counts against `culprit`, the node where a rank has exited, if there is one.
  void close(const std::string& reason, std::optional<int> culprit = {});

  /// The process that last asked as `rank`, which under a wrapper is not the launcher's child. 0 if
  /// there has been none.
  pid_t joined_process(int rank) const;
  /// Whether any of those still runs.
  bool has_live_program() const;
  /// Returns whether all ranks have called MPI_Init since this last said so.
  bool take_new_mpi_programs() { return std::exchange(has_new_mpi_programs_, false); }

 private:
  void handle(const Fields& request, pid_t sender, Fd attached, Time now);
  /// Returns whether the request is from a Job's Registration, about its coming or going.
  bool follow_job(int rank, const Fields& request, pid_t sender);
  /// Returns whether the request is one of launcher_ending.hpp.
  bool follow_ending(int rank, const Fields& request, pid_t sender, const Fd& attached);
  /// Returns whether the request is from landfall-pmi.
  bool follow_mpi(int rank, const Fields& request, const Fd& attached, Time now);
  void note_process(int rank, pid_t process);
  void enter_mpi(int rank, Time now);
  void enter_fence(const Fd& data, Time now);
  /// Fails the job, which must not go on as if a request had been served.
  void refuse(const std::string& reason);
  void contribute(int rank, const std::string& bytes, Time now);
  void expire();
  void fail_if_closed();

  const Launch& launch_;
  Duration timeout_;
  Rendezvous& rendezvous_;
  Outcome& outcome_;
  CheckpointService* checkpoints_;
  Fd socket_;
  Fd ranks_socket_;
  Fd board_fd_;
  AnswerBoard board_;
  Bulletins bulletins_;
  std::map<int, std::string> contributions_;  ///< Of the gather under way.
  std::set<int> entering_mpi_;  ///< The ranks that have called MPI_Init, until all have.
  std::set<int> have_halted_;
  bool may_restart_ = false;
  bool is_in_fence_ = false;
  bool awaits_first_fence_ = false;
  bool has_new_mpi_programs_ = false;
  std::map<int, pid_t> joined_;
  std::optional<std::string> closed_;
  std::optional<int> culprit_;
  Time deadline_ = kNever;
  Time suspects_until_ = kNever;
};

}  // namespace landfall
