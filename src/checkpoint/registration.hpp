#pragma once

#include <array>
#include <optional>

#include "bootstrap/fields.hpp"
#include "checkpoint/disk/format.hpp"
#include "checkpoint/stop_requests.hpp"
#include "landfall/bootstrap.hpp"

namespace landfall {

/// Makes a Job known to `landfall run`, so that it can tell whether the ranks have finished, and
/// whose checkpoint it holds. That is apart from the Bootstrap, which may be the program's own.
struct Registration {
  /// Summed over the ranks: a hash of their command lines, a number for this Job alone, and a hash
  /// of their programs' names and builds. Then the two hashes of rank 0 alone, and the ranks.
  using Shares = std::array<std::uint64_t, 6>;

  /// Before the Job forms.
  explicit Registration(const Bootstrap& bootstrap);

  Shares shares() const;
  void joined(const Shares& sums);
  void left() const;
  /// The Job is destroyed without having left.
  void failed() const noexcept;
  /// All ranks may now give up at once, and the launcher could not tell whose machine is at fault.
  void note_shortage(int lacking_rank) const;
  /// -1 if the job cannot restart. Throws if it can, but the launcher is out of reach.
  int socket_for_restarts() const;
  /// Whether `landfall run` has started this rank.
  bool has_launcher() const { return socket >= 0; }
  /// How the launcher knows the Job. Empty if the two have other ranks.
  std::string job() const { return has_all_ranks ? std::to_string(id) : ""; }
  /// The fields of a kClaimRequest.
  Fields introduction() const {
    return fields_of(job(), name, programs, identity.commands, first_program, first_command);
  }
  void tell(const char* kind, Fields arguments = {}) const;

  int socket = -1;
  std::string last_words;        ///< The request of failed(), which may find the heap full.
  std::optional<Error> trouble;  ///< Why there is no socket, though there is a launcher.
  bool can_restart = false;
  /// The launcher's number for this rank, and how many it has, if there is a socket.
  int rank = 0;
  int ranks = 0;
  bool has_all_ranks = false;
  std::uint64_t own_command = 0;  ///< This rank's share.
  bool is_first = false;          ///< In the Job.
  std::uint64_t programs = 0;
  std::uint64_t first_program = 0;
  std::uint64_t first_command = 0;
  std::uint64_t id = 0;  ///< Drawn by all ranks together.
  /// What the Job's checkpoints belong to. Empty unless the user has given one.
  std::string name;
  /// Absolute, or empty. As it was when the Job formed, since a program may change its folder.
  std::string checkpoint_dir;
  disk::Identity identity;     ///< Without the name and the ranks.
  bool is_unfinished = false;  ///< The program has said that its run is to go on after this Job.
  std::optional<StopRequests> stop_requests;  ///< From its first should_stop().
};

}  // namespace landfall
