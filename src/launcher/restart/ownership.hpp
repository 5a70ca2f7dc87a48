#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "bootstrap/fields.hpp"
#include "launcher/restart/status.hpp"

namespace landfall {

/// Decides which of one attempt's Jobs may checkpoint under a name, and which may restore the
/// checkpoint that an earlier attempt left. A Job is known by a number that its ranks have drawn.
///
/// The name decides, and the launcher's own command has the empty one. All else can only refuse.
/// `last` is the newest checkpoint, whose `sequel` these calls keep up to date.
class Ownership {
 public:
  /// `shortfall` is this attempt's, as in Checkpoint.
  explicit Ownership(Checkpoint base = {}, int shortfall = 0, Headway headway = {});

  void note_join(std::uint64_t job, Checkpoint& last);
  /// This attempt has confirmed a checkpoint, so the earlier attempt's is gone.
  void note_confirmation() { base_is_replaced_ = true; }
  bool has_confirmed() const { return base_is_replaced_; }

  /// Gives the answer to a kClaimRequest, which is a refusal if another Job has the name.
  Fields claim(std::uint64_t job, const Owner& asker, Checkpoint& last);
  /// Gives the answer to a kFetchRequest, of kCheckpointAnswer only the kind. `job` is empty for a
  /// Job that has other ranks than the launcher.
  Fields judge(std::optional<std::uint64_t> job, const Owner& asker, Checkpoint& last);
  /// Throws Error(Code::startup) unless the Job's claim or restore was granted.
  Checkpoint describe(const CheckpointId& id, std::uint64_t step);
  /// Of a Job that has only some of the ranks. Several may run at once, so its folder guards its
  /// name.
  Checkpoint describe_unheld(std::uint32_t ballot, const Owner& owner, std::uint64_t step);

  /// With the programs of the Jobs that have asked in this attempt.
  const Headway& headway() const { return headway_; }

 private:
  bool differs(const Owner& asker, std::uint64_t Owner::*of_all,
               std::uint64_t Owner::*of_first) const;
  bool has_other_programs(const Owner& asker) const {
    return differs(asker, &Owner::programs, &Owner::first_program);
  }
  /// Why `asker` may not be the Job that made the base, though it has that name.
  const char* find_doubt(const Owner& asker) const;

  Checkpoint base_;
  int shortfall_;
  Headway headway_;  ///< As the attempt began, but for further programs.
  bool base_is_replaced_ = false;
  /// Those that have left stay, since one rank's leaving may be read before another's joining.
  std::set<std::uint64_t> jobs_;
  std::map<std::uint64_t, Owner> owners_;         ///< Of the Jobs that have a name to themselves.
  std::map<std::string, std::uint64_t> holders_;  ///< By name, the Job that has it.
  std::set<std::uint64_t> names_;                 ///< As in Checkpoint.
};

}  // namespace landfall
