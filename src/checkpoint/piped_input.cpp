#include "checkpoint/piped_input.hpp"

#include "checkpoint/input_watch.hpp"

namespace landfall {

bool PipedInput::matches(const InputMark& stored) {
  has_matched_ =
      holder_.fed_input(input_pipe())
          ? holder_.compare_input(stored)
          : registration_.identity().input_hash == stored[1] && !has_read_unknown_input();
  return has_matched_;
}

void PipedInput::require_knowable() const {
  if (!holder_.fed_input(input_pipe())) registration_.require_identity();
}

void PipedInput::update(bool is_restart) {
  if (!registration_.name().empty() || registration_.socket() < 0) return;
  // Bytes that nobody reads, such as keys pressed under ssh, must not be asked of the next run.
  const bool counts = is_restart || mark_ != InputMark{} || has_read_stream();
  // The loaded checkpoint was then granted for less input than this job has read.
  const bool is_in_doubt = has_loaded_ && !has_matched_ && has_read_unknown_input();
  mark_ = {};
  if (job_.rank() == 0 && counts && !is_in_doubt)
    mark_ = holder_.fed_input(input_pipe()).value_or(mark_);
  job_.world().allreduce(mark_, Reduction::max);
  if (mark_[0] <= 1) mark_ = {};  // An empty pipe is no input.
}

}  // namespace landfall
