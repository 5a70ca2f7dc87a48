#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "launcher/restart/status.hpp"

namespace landfall {

/// Follows the Jobs that one attempt's ranks form, and decides which of them may restore the
/// checkpoint that an earlier attempt left. A Job is known by a number that its ranks have drawn.
class JobRegister {
 public:
  enum class Claim { granted, none, refused };
  struct Verdict {
    Claim claim = Claim::none;
    const char* reason = "";  ///< Of a refusal.
  };

  explicit JobRegister(Checkpoint base = {}) : base_(std::move(base)) {}

  // Each brings up to date the `sequel` of `last`, which is the newest checkpoint.

  /// `command` is a hash of this rank's command line alone.
  void note_forming(int rank, std::uint64_t command, const CheckpointId& last, Sequel& sequel);
  void note_join(std::uint64_t job, std::uint64_t command, const CheckpointId& last,
                 Sequel& sequel);
  void note_leave(std::uint64_t job, const CheckpointId& last, Sequel& sequel);

  /// Throws Error(Code::startup) unless the Job has joined, and has not left.
  const JobName& name_of(std::uint64_t job) const;
  Verdict judge(std::uint64_t job);

 private:
  bool is_of_this_attempt(const CheckpointId& id) const { return id != base_.id; }
  Verdict judge(const JobName& asker) const;

  Checkpoint base_;
  std::map<std::uint64_t, std::uint32_t> counts_;  ///< As in JobName.
  std::map<std::uint64_t, JobName> open_;
  /// By rank and its command line: how many Jobs had joined when it first formed one.
  std::map<std::pair<int, std::uint64_t>, std::uint32_t> first_formed_;
  std::uint32_t joined_ = 0;
  std::uint32_t joined_at_owners_end_ = 0;
  std::set<std::uint64_t> refused_;  ///< The commands that were denied the base.
};

}  // namespace landfall
