#pragma once

#include <sys/types.h>

#include <map>

#include "base/fd.hpp"
#include "checkpoint/disk/finished_mark.hpp"

namespace landfall {

/// How the processes that have formed Jobs here have ended, and so what their marks are worth.
/// A script around one proves nothing, since it may hide the status.
class Programs {
 public:
  void note_job(pid_t pid, int rank);
  void note_marks(pid_t pid, int rank, const disk::FinishedMarks& marks);
  /// It has said so at the end of exit(0), or the launcher has reaped it with that status.
  void note_success(pid_t pid);
  /// A Job of this process begins to use the disk, so no failure from now on is that of the rank's
  /// earlier ones. Returns the marks that earlier programs have left to the launcher.
  disk::FinishedMarks keep_marks(pid_t pid, int rank);
  /// Takes in how those have ended that the launcher does not reap.
  void look();
  /// The process that has called MPI_Init as `rank`, and may never form a Job.
  void watch_mpi_program(int rank, pid_t pid);
  /// The rank's script has gone on, so its failure from now on is not that of an earlier filter.
  void trust_filters(int rank);
  /// The rank's script has failed, perhaps since a filter could not write a program's results.
  void doubt_filters(int rank);
  void note_lost_output();

  bool has_succeeded(pid_t pid) const;
  /// Whether the rank's last one is known to have ended with anything but 0.
  bool has_mpi_program_failed(int rank) const;
  disk::FinishedMarks marks_left_to_launcher(pid_t pid) const;
  /// Those that count if the run succeeds. A program that ends in _exit or exec confirms none.
  disk::FinishedMarks sound_marks() const { return marks_where(true, kept_); }
  disk::FinishedMarks false_marks() const { return marks_where(false, {}); }

 private:
  struct Program {
    int rank = -1;
    bool has_succeeded = false;
    bool has_filter = false;
    bool may_lack_output = false;
    disk::FinishedMarks marks;
  };

  disk::FinishedMarks marks_where(bool is_sound, disk::FinishedMarks found) const;

  std::map<pid_t, Program> programs_;
  std::map<pid_t, Fd> watched_;
  std::map<int, Fd> mpi_programs_;  ///< By rank.
  disk::FinishedMarks kept_;
};

}  // namespace landfall
