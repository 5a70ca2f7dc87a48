#pragma once

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

namespace landfall {

/// False if a seccomp filter may kill the caller for the system calls that `make_calls` makes. It
/// forks to find that out.
template <class MakeCalls>
bool survives(MakeCalls make_calls) {
  if (prctl(PR_GET_SECCOMP) == 0) return true;
  const pid_t child = fork();
  if (child == 0) {
    prctl(PR_SET_DUMPABLE, 0);  // It leaves no core.
    make_calls();
    _exit(0);
  }
  int status = 0;
  return child > 0 && TEMP_FAILURE_RETRY(waitpid(child, &status, 0)) == child && status == 0;
}

}  // namespace landfall
