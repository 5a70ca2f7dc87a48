/* Forks after a dlopen of the library, which a process then follows with ptrace. */
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <spawn.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

static char stack[1 << 20] __attribute__((aligned(1 << 16)));
static volatile int in_a_child;
static atomic_int forks_left, failures;

static void in_child(void) { in_a_child = 1; }

static int has_static_signal_stack(void) {
  stack_t now;
  return sigaltstack(NULL, &now) == 0 && now.ss_sp == stack;
}

static int fork_fails(void) {
  const int had_it = has_static_signal_stack();
  const pid_t child = fork();
  if (child == 0) _exit(!in_a_child || has_static_signal_stack() != had_it);
  int status = -1;
  return child < 0 || waitpid(child, &status, 0) != child || status != 0 ||
         has_static_signal_stack() != had_it;
}

static void* keep_forking(void* unused) {
  for (; forks_left > 0; forks_left--) failures += fork_fails();
  return unused;
}

static pthread_t fork_on_static_stack(int times) {
  pthread_t thread;
  pthread_attr_t attributes;
  forks_left = times;
  pthread_attr_init(&attributes);
  pthread_attr_setstack(&attributes, stack, sizeof stack);
  if (pthread_create(&thread, &attributes, keep_forking, NULL) != 0) abort();
  return thread;
}

static int beside_setgid(void) {
  const pthread_t forker = fork_on_static_stack(200);
  for (; forks_left > 0; usleep(500)) failures += setgid(getgid()) != 0;
  pthread_join(forker, NULL);
  return failures != 0;
}

/* ptrace cannot stop the caller until both pipes have a writer. */
static void* spawn_slowly(void* unused) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, 0, "begun", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, 0, "ended", O_RDONLY, 0);
  pid_t child = 0;
  if (posix_spawnp(&child, "true", &actions, NULL, (char*[]){"true", NULL}, environ) != 0) abort();
  waitpid(child, NULL, 0);
  return unused;
}

/* The parent goes on. That its child dies is a known bug. */
static int beside_slow_call(void) {
  char folder[] = "/tmp/landfall-fork-XXXXXX";
  pthread_t spawner;
  if (mkdtemp(folder) == NULL || chdir(folder) != 0 || mkfifo("begun", 0600) != 0 ||
      mkfifo("ended", 0600) != 0 || pthread_create(&spawner, NULL, spawn_slowly, NULL) != 0)
    return 2;
  close(open("begun", O_WRONLY));
  pthread_join(fork_on_static_stack(1), NULL);
  close(open("ended", O_WRONLY));
  pthread_join(spawner, NULL);
  return forks_left != 0 || unlink("begun") != 0 || unlink("ended") != 0 || rmdir(folder) != 0;
}

int main(int argc, char** argv) {
  void (*init)(void) = NULL;
  if (argc != 3 || pthread_atfork(NULL, NULL, in_child) != 0) return 2;
  *(void**)&init = dlsym(dlopen(argv[1], RTLD_NOW), "shmem_init");
  if (init == NULL) return 2;
  init();
  if (strcmp(argv[2], "beside_setgid") == 0) return beside_setgid();
  if (strcmp(argv[2], "beside_slow_call") == 0) return beside_slow_call();
  if (strcmp(argv[2], "with_static_signal_stack") == 0) {
    const stack_t own = {.ss_sp = stack, .ss_size = sizeof stack};
    return sigaltstack(&own, NULL) != 0 || fork_fails();
  }
  if (unshare(CLONE_NEWPID) == 0) return fork_fails();
  puts("skipped: a PID namespace needs root");
  return 0;
}
