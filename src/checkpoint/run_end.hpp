#pragma once

// The one rule for how a run has ended. The ranks ask it as they leave, for their folder. Each
// launcher asks it once its ranks are gone, for a restart and for its exit status.

namespace landfall {

/// EX_TEMPFAIL, which invites the caller to try again.
inline constexpr int kStoppedStatus = 75;
/// EX_CANTCREAT. The line has finished before, and nothing was started.
inline constexpr int kFinishedBeforeStatus = 73;

/// From the best to the worst.
enum class RunEnd {
  finished,
  stopped,    ///< Of the program's own accord, for a later run to go on. That is no failure.
  failed,     ///< After its last job was over, so a restart would run that twice.
  cut_short,  ///< By a signal or a fault. It restarts if it may, and otherwise fails.
};

struct EndFacts {
  bool have_left = false;  ///< All ranks have left their last job in good order.
  bool is_marked_unfinished = false;
  /// A rank got a signal to end before it began to leave. Nothing tells a program that has stopped
  /// for it from one that took its last steps, and only a false "finished" gives a wrong result.
  bool was_told_to_end = false;
  bool has_failed = false;
  /// A rank has ended before MPI_Finalize, without which the others cannot finish their work.
  bool is_in_mpi = false;
  /// The job has moved, and has yet to show by a checkpoint that it can run where it now is.
  bool is_on_trial = false;
};

constexpr RunEnd judge_end(const EndFacts& facts) {
  if (facts.was_told_to_end) return RunEnd::cut_short;
  if (!facts.has_failed) return facts.is_marked_unfinished ? RunEnd::stopped : RunEnd::finished;
  const bool is_final = facts.have_left && !facts.is_in_mpi && !facts.is_on_trial;
  return is_final ? RunEnd::failed : RunEnd::cut_short;
}

}  // namespace landfall
