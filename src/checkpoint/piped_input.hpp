#pragma once

#include "checkpoint/holder.hpp"

namespace landfall {

/// Under --max-restarts the launcher feeds rank 0's pipe, and so knows all that has been read from
/// it. Each checkpoint of a job without a name takes that to the disk, and the next run's launcher
/// compares its own input with it.
class PipedInput {
 public:
  PipedInput(Job& job, const Registration& registration, const Holder& holder)
      : job_(job), registration_(registration), holder_(holder) {}

  /// On rank 0. Whether the input is the one that a stored checkpoint had.
  bool matches(const InputMark& stored);
  /// On rank 0. Throws what require_known() is sure to, so that such a job leaves no claim.
  void require_knowable() const;
  /// The job's state comes from the disk.
  void note_load() { has_loaded_ = true; }
  /// Collective, before a checkpoint is written. `is_restart` says that an earlier attempt made it.
  void update(bool is_restart);
  /// After update(). Throws Error(Code::mismatch) if no later run could tell the input.
  void require_known() const {
    if (mark_ == InputMark{}) registration_.require_identity();
  }
  /// Zeroes if the job is not known in this way.
  const InputMark& mark() const { return mark_; }

 private:
  Job& job_;
  const Registration& registration_;
  const Holder& holder_;
  InputMark mark_{};
  bool has_matched_ = false;
  bool has_loaded_ = false;
};

}  // namespace landfall
