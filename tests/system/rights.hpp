#pragma once

#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/fsuid.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <system_error>

// Ways in which Linux keeps a job's processes from each other's memory.

namespace landfall::test {

/// An engine that this rank starts inherits the filter.
inline void forbid_calls(unsigned first, unsigned second, unsigned action) {
  std::array<sock_filter, 5> filter = {{
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, first, 2, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, second, 1, 0),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
      BPF_STMT(BPF_RET | BPF_K, action),
  }};
  const sock_fprog program{filter.size(), filter.data()};
  if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != 0 ||
      prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) != 0)
    throw std::system_error(errno, std::generic_category(), "seccomp");
}

/// By default as under Yama.
inline void forbid_calls_by_pid(unsigned action = SECCOMP_RET_ERRNO | EPERM) {
  forbid_calls(SYS_process_vm_readv, SYS_process_vm_writev, action);
}

/// While it lasts, this thread cannot open its /proc/self/mem. Root may then be unable to start an
/// engine, so it is not for a node's first rank.
class Undumpable {
 public:
  Undumpable() {
    prctl(PR_SET_DUMPABLE, 0);
    if (geteuid() == 0) setfsuid(65534);
  }
  Undumpable(const Undumpable&) = delete;
  Undumpable& operator=(const Undumpable&) = delete;
  ~Undumpable() {
    setfsuid(geteuid());
    prctl(PR_SET_DUMPABLE, 1);
  }
};

}  // namespace landfall::test
