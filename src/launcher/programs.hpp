#pragma once

#include <sys/types.h>

#include <map>
#include <optional>
#include <set>

#include "base/fd.hpp"
#include "launcher/run_marks.hpp"

namespace landfall {

/// How the processes that have formed Jobs here have ended. A script around one proves nothing,
/// since it may hide the status.
class Programs {
 public:
  void note_job(pid_t pid, int rank);
  /// A Job that checkpoints has come to its end, or has stopped before. It replaces an earlier one
  /// of that name, as a script's next shift does.
  void note_end(pid_t pid, int rank, const JobFolder& job, std::uint64_t id, bool has_stopped);
  /// It has said so at the end of exit(0), or the launcher has reaped it with that status.
  void note_success(pid_t pid);
  /// A request to stop has ended a script, so the run is unfinished even if its program finishes.
  void note_stopped_script() { has_a_script_stopped_ = true; }
  /// Takes in how those have ended that the launcher does not reap.
  void look();
  /// The process that has called MPI_Init as `rank`, and may never form a Job.
  void watch_mpi_program(int rank, pid_t pid);

  bool has_succeeded(pid_t pid) const { return have_succeeded_.contains(pid); }
  /// Whether the rank's last one is known to have ended with anything but 0.
  bool has_mpi_program_failed(int rank) const;
  bool has_a_job_stopped() const;
  /// A rank whose job has ended with a folder, but whose program is not known to have succeeded.
  std::optional<int> find_hidden_failure() const;
  /// The jobs that have ended with a folder, in this program or else in any that has succeeded.
  EndedJobs ended_jobs(std::optional<pid_t> program = {}) const;

 private:
  struct End {
    pid_t program = 0;
    std::uint64_t id = 0;
    bool has_stopped = false;
    bool has_succeeded = false;
  };

  std::map<std::pair<JobFolder, int>, End> ends_;  ///< By job and rank.
  std::set<pid_t> have_succeeded_;
  bool has_a_script_stopped_ = false;
  std::map<pid_t, Fd> watched_;
  std::map<int, Fd> mpi_programs_;  ///< By rank.
};

}  // namespace landfall
