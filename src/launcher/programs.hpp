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
  void note_job(pid_t pid);
  void note_marks(pid_t pid, int rank, const disk::FinishedMarks& marks);
  /// It has said so at the end of exit(0), or the launcher has reaped it with that status.
  void note_success(pid_t pid);
  /// A Job of this process begins to use the disk, so no failure from now on is that of the rank's
  /// earlier ones. Returns the marks that earlier programs have left to the launcher.
  disk::FinishedMarks keep_marks(pid_t pid, int rank);
  /// Takes in how those have ended that the launcher does not reap.
  void look();

  bool has_succeeded(pid_t pid) const;
  /// Those that count if the run succeeds. A program that ends in _exit or exec confirms none.
  disk::FinishedMarks sound_marks() const { return marks_where(true, kept_); }
  disk::FinishedMarks false_marks() const { return marks_where(false, {}); }

 private:
  struct Program {
    int rank = -1;
    bool has_succeeded = false;
    disk::FinishedMarks marks;
  };

  disk::FinishedMarks marks_where(bool has_succeeded, disk::FinishedMarks found) const;

  std::map<pid_t, Program> programs_;
  std::map<pid_t, Fd> watched_;
  disk::FinishedMarks kept_;
};

}  // namespace landfall
