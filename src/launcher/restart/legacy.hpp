#pragma once

#include "launcher/restart/attempt_agreement.hpp"
#include "launcher/restart/kept_note.hpp"
#include "launcher/restart/mesh.hpp"

namespace landfall {

/// What a launcher takes from its predecessor on the machine, and leaves for its successor: its
/// vote, the trace of its run, and where the other launchers are.
class Legacy {
 public:
  Legacy(const Meeting& meeting, int launcher, Time now);

  // At first the predecessor's, or those of no run.
  Vote vote() const;
  RunTrace trace() const;

  /// Before any other launcher hears the agreement's status. Raises SIGTERM if the disk has hung,
  /// and the job cannot do without it.
  void advance(AttemptAgreement& agreement, Mesh& mesh, bool have_ranks_started, Time now);
  /// Before a checkpoint can be confirmed.
  void keep(const RunTrace& trace);
  /// Drops what no successor can have a use for.
  void close(const AttemptAgreement& agreement);

 private:
  void do_without_disk(AttemptAgreement& agreement);
  std::string line_of(const RunTrace& trace) const;

  KeptNote vote_;  ///< A Vote, and then the machine.
  std::string machine_;
  KeptNote trace_;         ///< A line for the RunTrace, and then the directory.
  std::uint64_t token_;    ///< A hash. It stays out of the names of files, which other users see.
  std::string directory_;  ///< Packed.
  Time next_look_;         ///< At the directory.
  Vote inherited_;
  bool has_warned_ = false;
  bool has_renounced_ = false;  ///< The vote that is on the disk.
  bool has_given_up_ = false;
};

}  // namespace landfall
