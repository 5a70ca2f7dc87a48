#include "runtime/last_thread.hpp"

#include <sys/prctl.h>

#include <atomic>
#include <cerrno>
#include <csignal>
#include <thread>

#include "base/program_threads.hpp"

namespace landfall {

/// On a new thread, since an exit handler may leave the job, and the rank must go on beating.
void exit_if_the_program_has_ended() {
  static std::atomic_flag exits;
  if (!all_program_threads_have_ended() || exits.test_and_set()) return;
  std::thread([] {
    prctl(PR_SET_NAME, program_invocation_short_name);
    sigset_t none{};
    sigemptyset(&none);
    pthread_sigmask(SIG_SETMASK, &none, nullptr);
    std::exit(0);
  }).detach();
}

}  // namespace landfall
