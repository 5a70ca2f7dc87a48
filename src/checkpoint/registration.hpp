#pragma once

#include <array>
#include <optional>

#include "bootstrap/fields.hpp"
#include "checkpoint/disk/format.hpp"
#include "landfall/bootstrap.hpp"

namespace landfall {

/// Makes a Job known to `landfall run`, so that it can tell whether the ranks have finished, and
/// whose checkpoint it holds. That is apart from the Bootstrap, which may be the program's own.
class Registration {
 public:
  /// Summed over the ranks: a hash of their command lines, a number for this Job alone, and a hash
  /// of their programs' names.
  using Shares = std::array<std::uint64_t, 3>;

  /// Before the Job forms.
  explicit Registration(const Bootstrap& bootstrap);

  Shares shares() const;
  void joined(const Shares& sums);
  void left() const;
  /// All ranks may now give up at once, and the launcher could not tell whose machine is at fault.
  void note_shortage(int rank) const;

  /// -1 if the job cannot restart. Throws if it can, but the launcher is out of reach.
  int socket() const;
  /// The launcher's number for this rank, and how many it has, if there is a socket.
  int rank() const { return rank_; }
  int ranks() const { return ranks_; }
  /// Empty if the Job has other ranks than the launcher.
  const std::string& job() const { return job_; }
  /// What the Job's checkpoints belong to. Empty unless the user has given one.
  const std::string& name() const { return name_; }
  void set_name(std::string name) { name_ = std::move(name); }
  /// The fields of a kClaimRequest.
  Fields introduction() const;

  /// Whether `landfall run` has started this rank.
  bool has_launcher() const { return socket_ >= 0; }
  /// Drawn by all ranks together.
  std::uint64_t id() const { return id_; }
  // These two are as they were when the Job formed, since a program may change its folder.
  /// Absolute, or empty.
  const std::string& checkpoint_dir() const { return checkpoint_dir_; }
  /// Without the name and the ranks.
  const disk::Identity& identity() const { return identity_; }

  /// The program has said that its run is to go on after this Job.
  bool is_unfinished() const { return is_unfinished_; }
  void mark_unfinished() { is_unfinished_ = true; }

 private:
  void tell(const char* kind, Fields arguments) const;

  int socket_ = -1;
  std::optional<Error> trouble_;
  bool can_restart_ = false;
  int rank_ = 0;
  int ranks_ = 0;
  bool has_all_ranks_ = false;
  std::uint64_t command_ = 0;
  std::string job_;
  std::string name_;
  std::uint64_t programs_ = 0;
  std::uint64_t id_ = 0;
  std::string checkpoint_dir_;
  disk::Identity identity_;
  bool is_unfinished_ = false;
};

}  // namespace landfall
