#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "checkpoint/job_traits.hpp"
#include "launcher/restart/status.hpp"

namespace landfall {

/// Decides which of one attempt's Jobs may checkpoint under a name, and which may restore the
/// checkpoint that an earlier attempt left. A Job is known by a number that its ranks have drawn.
///
/// The name decides, and the empty name is one too. Since all Jobs share that one by default, an
/// unnamed Job must also equal the checkpoint's own in what the launcher can see of both.
///
/// `last` is the newest checkpoint, whose `sequel` these calls keep up to date. They throw
/// Error(Code::startup) for a Job that has not joined.
class Ownership {
 public:
  /// Neither granted nor refused means that the Job has no checkpoint.
  struct Verdict {
    bool is_granted = false;
    bool is_lost = false;  ///< It has had one, which only the disk can still have.
    std::string refusal{};
  };

  /// Of the rank that saved on this machine, and the one that asks for a restore.
  struct Pair {
    JobTraits maker;
    JobTraits asker;
  };

  explicit Ownership(Checkpoint base = {});

  /// `command` is a hash of the ranks' command lines.
  void note_join(std::uint64_t job, std::uint64_t command, Checkpoint& last);
  void note_leave(std::uint64_t job, Checkpoint& last);
  /// This attempt has confirmed a checkpoint, so the earlier attempt's is gone.
  void note_confirmation() { base_is_replaced_ = true; }
  bool has_confirmed() const { return base_is_replaced_; }

  /// Before a Job's first checkpoint. Gives a refusal if another Job has the name.
  std::optional<std::string> claim(std::uint64_t job, const std::string& name, Checkpoint& last);
  /// For a restore.
  Verdict judge(std::uint64_t job, const std::string& name, Pair ranks, Checkpoint& last);
  /// For a Job whose claim or restore was granted.
  Checkpoint describe(const CheckpointId& id, std::uint64_t step) const;

 private:
  const Owner& find(std::uint64_t job) const;
  /// Why `job` may not be the one that made the base, though it has that name.
  const char* find_doubt(std::uint64_t job, Pair ranks) const;

  Checkpoint base_;
  bool base_is_replaced_ = false;
  /// Those that have left stay, since one rank's leaving may be read before another's joining.
  std::map<std::uint64_t, Owner> jobs_;
  std::map<std::string, std::uint64_t> holders_;    ///< By name, the Job that has it.
  std::set<std::uint64_t> names_;                   ///< As in Checkpoint.
  std::map<std::uint64_t, std::uint32_t> turns_;    ///< By command, how many Jobs have joined.
  std::map<std::uint64_t, std::uint64_t> refused_;  ///< By command, the first Job denied the base.
};

}  // namespace landfall
