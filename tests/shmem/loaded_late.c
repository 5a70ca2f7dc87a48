/* Fork handlers that are older than the library: a child has what they store before the fork, and
 * neither process what they store in the other. That needs no ptrace. */
#include <dlfcn.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

static volatile int in_a_child, is_forking, is_idle = 1;
static volatile char array[1 << 16] __attribute__((aligned(1 << 16)));

static void before_fork(void) {
  is_idle = 0;
  usleep(100);
  is_forking = 1;
}

static void in_parent(void) {
  is_forking = 0;
  is_idle = 1;
}

static void in_child(void) { in_a_child = 1; }

static int deny_tracing(void) {
  struct sock_filter steps[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
                                BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_ptrace, 0, 1),
                                BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | 1),
                                BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
  const struct sock_fprog filter = {sizeof steps / sizeof *steps, steps};
  return prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) ||
         prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter);
}

int main(int argc, char** argv) {
  void (*init)(void) = NULL;
  if (argc != 2 || deny_tracing() != 0 || pthread_atfork(before_fork, in_parent, in_child) != 0)
    return 2;
  *(void**)&init = dlsym(dlopen(argv[1], RTLD_NOW), "shmem_init");
  if (init == NULL) return 2;
  init();
  array[0] = 1;
  if (madvise((char*)array, sizeof array, MADV_DONTNEED) != 0 || array[0] != 0) return 3;
  for (int round = 0; round < 20; round++) {
    if (fork() == 0) _exit(in_a_child && is_forking && !is_idle ? 0 : 1);
    int status = -1;
    wait(&status);
    if (status != 0 || in_a_child) return 1;
  }
  return waitpid(-1, NULL, __WALL | WNOHANG) == -1 ? 0 : 4;
}
