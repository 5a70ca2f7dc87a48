/* The program's other threads and its children, while OpenSHMEM starts and while a PE ends. */
#include <errno.h>
#include <linux/filter.h>
#include <linux/futex.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <signal.h>
#include <stddef.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include "cases.h"

static long word;
static int done;

static pthread_t start_thread(void* (*body)(void*)) {
  pthread_t thread;
  EXPECT(pthread_create(&thread, NULL, body, NULL) == 0);
  return thread;
}

static int is_done(void) { return __atomic_load_n(&done, __ATOMIC_RELAXED); }

static void finish(pthread_t thread) {
  __atomic_store_n(&done, 1, __ATOMIC_RELAXED);
  syscall(SYS_futex, &done, FUTEX_WAKE, 1, NULL, NULL, 0);
  EXPECT(pthread_join(thread, NULL) == 0);
}

static void start_and_put(int rounds) {
  for (long round = 1; round <= rounds; round++) {
    start();
    shmem_p(&word, round, right);
    shmem_finalize();
    EXPECT(word == round);
  }
}

static void answer_with(unsigned call, unsigned action) {
  struct sock_filter steps[] = {
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, call, 0, 1), BPF_STMT(BPF_RET | BPF_K, action),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
  const struct sock_fprog filter = {sizeof steps / sizeof *steps, steps};
  EXPECT(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0);
  EXPECT(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter) == 0);
}

/* As under systemd's SystemCallFilter. */
static void forbid_tracing(void) {
  answer_with(SYS_ptrace, SECCOMP_RET_KILL_PROCESS);
  answer_with(SYS_process_vm_readv, SECCOMP_RET_KILL_PROCESS);
  answer_with(SYS_process_vm_writev, SECCOMP_RET_KILL_PROCESS);
}

static void block_all_signals(void) {
  sigset_t all;
  sigfillset(&all);
  EXPECT(pthread_sigmask(SIG_BLOCK, &all, NULL) == 0);
}

/* With the shared kind of futex, as std::latch does. */
static void* sleep_on_a_static(void* unused) {
  while (!is_done()) syscall(SYS_futex, &done, FUTEX_WAIT, 0, NULL, NULL, 0);
  return unused;
}

RAW_CASE(a_sleeper_on_a_static_wakes) {
  const pthread_t thread = start_thread(sleep_on_a_static);
  usleep(100000);
  start_and_put(2);
  alarm(20);
  finish(thread);
}

static volatile long counted;

static void* count_in_a_static(void* unused) {
  for (long count = 1; !is_done(); count++) EXPECT(++counted == count);
  return unused;
}

RAW_CASE(init_beside_a_thread_that_stores) {
  const pthread_t thread = start_thread(count_in_a_static);
  start_and_put(3);
  finish(thread);
}

RAW_CASE(statics_need_no_right_to_trace) {
  forbid_tracing();
  init_beside_a_thread_that_stores();
}

static void* read_into_a_static(void* unused) {
  block_all_signals();
  for (long count = 1; !is_done(); count++) {
    static struct timespec now;
    EXPECT(syscall(SYS_clock_gettime, CLOCK_MONOTONIC, &now) == 0 && ++counted == count);
  }
  return unused;
}

static void* sleep_for_ever(void* unused) {
  pause();
  EXPECT(!"an interrupted sleep");
  return unused;
}

RAW_CASE(init_beside_system_calls_and_blocked_signals) {
  const pthread_t thread = start_thread(read_into_a_static);
  start_thread(sleep_for_ever);
  start_and_put(3);
  finish(thread);
}

static void on_fault(int signal) { _exit(signal == SIGSEGV ? 9 : 1); }

RAW_CASE(a_fault_reaches_the_programs_handler) {
  EXPECT(signal(SIGSEGV, on_fault) != SIG_ERR);
  start_thread(sleep_for_ever);
  start();
  if (fork() == 0) _exit(0);
  if (me == 0) *(volatile char*)mmap(NULL, 1, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) = 1;
  shmem_finalize();
}

static volatile sig_atomic_t wants_handler, by_handler, by_signal;

static void in_child(void) {
  if (wants_handler) by_handler = 1;
}

static void on_signal(int signal) { by_signal = signal; }

static volatile long forks;

static void before_fork(void) { ++forks; }

/* As early as a program can. */
static void register_early(void) { pthread_atfork(before_fork, NULL, in_child); }
__attribute__((section(".preinit_array"), used)) static void (*const kEarly)(void) = register_early;

CASE(a_child_stores_only_to_its_own_statics) {
  wants_handler = 1;
  EXPECT(signal(SIGUSR1, on_signal) != SIG_ERR);
  for (int round = 0; round < 5; round++) {
    const pid_t child = fork();
    if (child == 0) {
      usleep(5000);
      _exit(by_handler ? 0 : 1);
    }
    int status = -1;
    EXPECT(kill(child, SIGUSR1) == 0 && waitpid(child, &status, 0) == child && status == 0);
    EXPECT(!by_handler && !by_signal);
  }
}

static void fork_and_compare(void) {
  const long expected = forks + 1;
  const pid_t child = fork();
  if (child == 0) _exit(forks++ == expected ? 0 : 1);
  int status = -1;
  EXPECT(waitpid(child, &status, 0) == child && status == 0 && forks == expected);
}

CASE(a_child_has_the_stores_of_fork_handlers) { fork_and_compare(); }

static char guarded[3 << 16] __attribute__((aligned(1 << 16)));

static int can_be_read(const char* byte) {
  int ends[2];
  EXPECT(pipe(ends) == 0);
  const long written = syscall(SYS_write, ends[1], byte, 1);
  EXPECT(close(ends[0]) == 0 && close(ends[1]) == 0);
  return written == 1;
}

RAW_CASE(statics_may_have_guard_pages) {
  char* early = guarded;
  char* late = guarded + (2 << 16);
  *early = 3;
  *late = 4;
  EXPECT(mprotect(early, 1, PROT_NONE) == 0);
  start_and_put(2);
  EXPECT(!can_be_read(early) && mprotect(late, 1, PROT_NONE) == 0);
  const pid_t child = fork();
  EXPECT(!can_be_read(early) && can_be_read(early + (1 << 16)) && !can_be_read(late));
  EXPECT(mprotect(guarded, sizeof guarded, PROT_READ | PROT_WRITE) == 0);
  EXPECT(*early == 3 && *late == 4);
  if (child == 0) _exit(0);
  int status = -1;
  EXPECT(waitpid(child, &status, 0) == child && status == 0);
}

RAW_CASE(statics_may_have_holes_and_outlast_all_descriptors) {
  char* late = guarded + (2 << 16);
  *late = 4;
  EXPECT(munmap(guarded, 1 << 16) == 0 && mprotect(late, 1, PROT_NONE) == 0);
  start_and_put(1);
  closefrom(3);
  const pid_t child = fork();
  EXPECT(!can_be_read(late) && mprotect(late, 1, PROT_READ) == 0 && *late == 4);
  if (child == 0) _exit(0);
  int status = -1;
  EXPECT(waitpid(child, &status, 0) == child && status == 0);
  _exit(0);
}

static void* fork_until_done(void* unused) {
  while (!is_done()) fork_and_compare();
  return unused;
}

RAW_CASE(init_beside_a_thread_that_forks) {
  const pthread_t thread = start_thread(fork_until_done);
  start_and_put(3);
  finish(thread);
}

static void* fork_and_put(void* unused) {
  for (long round = 1; round <= 10; round++) {
    fork_and_compare();
    shmem_p(&word, round, right);
    shmem_barrier_all();
    EXPECT(word == round && !can_be_read(guarded));
    shmem_barrier_all();
  }
  return unused;
}

RAW_CASE(a_thread_on_a_static_stack_forks) {
  forbid_tracing();
  start();
  static char stack[1 << 20] __attribute__((aligned(1 << 16)));
  const pthread_t counter = start_thread(count_in_a_static);
  pthread_attr_t attributes;
  pthread_t thread;
  EXPECT(mprotect(guarded, 1, PROT_NONE) == 0 && pthread_attr_init(&attributes) == 0);
  EXPECT(pthread_attr_setstack(&attributes, stack, sizeof stack) == 0);
  EXPECT(pthread_create(&thread, &attributes, fork_and_put, NULL) == 0);
  EXPECT(pthread_join(thread, NULL) == 0);
  finish(counter);
  shmem_finalize();
}

/* A slow file that takes the bytes 0, 1, ... 250, 0, 1, ... and one writer at a time. */
static ssize_t check_order(void* cookie, const char* bytes, size_t count) {
  static unsigned next;
  (void)cookie;
  for (size_t i = 0; i < count; i++) {
    EXPECT((unsigned char)bytes[i] == __atomic_fetch_add(&next, 1, __ATOMIC_RELAXED) % 251);
  }
  usleep(200);
  return (ssize_t)count;
}

CASE(an_ended_writer_repeats_nothing) {
  FILE* file = fopencookie(NULL, "w", (cookie_io_functions_t){.write = check_order});
  shmem_barrier_all();
  if (me == 0) shmem_global_exit(0);
  for (unsigned next = 0;; next++) fputc((int)(next % 251), file);
}

static void say_so(void) { puts("an exit handler ran"); }

static void* compute(void* unused) {
  for (;;) usleep(100);
  return unused;
}

/* Every PE has a second thread, so none may run its handler. */
static void end_while_waiting(void* (*body)(void*)) {
  start_thread(body);
  if (me == 1) printf("output of a waiting PE\n");
  EXPECT(atexit(abort) == 0);
  shmem_barrier_all();
  if (me == 0) shmem_global_exit(0);
  shmem_wait_until(&word, SHMEM_CMP_NE, 0);
}

CASE(no_exit_handler_runs_under_a_thread) { end_while_waiting(compute); }

/* As the destructor of a condition variable does, while a thread sleeps on it. */
static void never_return(void) { sleep_on_a_static(NULL); }

CASE(no_exit_handler_waits_for_a_sleeper) {
  start_thread(sleep_on_a_static);
  EXPECT(atexit(never_return) == 0);
  shmem_global_exit(0);
}

CASE(a_caller_without_threads_runs_exit_handlers) {
  finish(start_thread(sleep_on_a_static));
  EXPECT(atexit(say_so) == 0);
  shmem_global_exit(0);
}

static void* print_into_a_pipe(void* unused) {
  int ends[2];
  EXPECT(pipe(ends) == 0);
  for (;;) dprintf(ends[1], "%9999d", 1);
  return unused;
}

/* glibc lists a stream without a lock for as long as dprintf waits. */
CASE(a_pe_ends_beside_a_dprintf) {
  if (me != 0) start_thread(print_into_a_pipe);
  usleep(100000);
  end_while_waiting(compute);
}

static void* return_at_once(void* unused) { return unused; }

/* Linux may still list the thread that has just been joined. */
CASE(a_pe_without_threads_runs_exit_handlers) {
  if (me == 1) EXPECT(atexit(say_so) == 0);
  shmem_barrier_all();
  if (me == 0) shmem_global_exit(0);
  for (;; shmem_fence()) EXPECT(pthread_join(start_thread(return_at_once), NULL) == 0);
}

static void* wait_for_the_word(void* unused) {
  shmem_wait_until(&word, SHMEM_CMP_NE, 0);
  return unused;
}

CASE(no_exit_handler_runs_under_a_second_waiter) { end_while_waiting(wait_for_the_word); }

static pthread_barrier_t both;

static void* exit_with_the_other(void* unused) {
  pthread_barrier_wait(&both);
  shmem_global_exit(0);
  return unused;
}

CASE(global_exit_from_two_threads) {
  shmem_barrier_all();
  if (me != 0) return;
  EXPECT(pthread_barrier_init(&both, NULL, 2) == 0);
  start_thread(exit_with_the_other);
  exit_with_the_other(NULL);
}

static void join_a_waiter(void) { pthread_join(start_thread(wait_for_the_word), NULL); }

CASE(an_exit_handler_that_joins_a_second_waiter_ends) {
  EXPECT(atexit(join_a_waiter) == 0);
  shmem_global_exit(0);
}

static int end_has_begun[2];

static ssize_t let_main_return(void* cookie, const char* bytes, size_t count) {
  (void)cookie;
  EXPECT(write(end_has_begun[1], bytes, 1) == 1);
  return (ssize_t)count;
}

/* The flush of its stream tells main that the end has begun. */
static void* exit_with_7(void* unused) {
  fputc(0, fopencookie(NULL, "w", (cookie_io_functions_t){.write = let_main_return}));
  shmem_global_exit(7);
  return unused;
}

static void return_beside(void* (*body)(void*)) {
  char byte = 0;
  EXPECT(pipe(end_has_begun) == 0);
  start_thread(body);
  EXPECT(read(end_has_begun[0], &byte, 1) == 1);
}

RAW_CASE(a_return_from_main_begins_no_exit_handler) {
  start();
  EXPECT(atexit(abort) == 0);
  return_beside(exit_with_7);
}

static void* start_and_exit_with_7(void* unused) {
  start();
  return exit_with_7(unused);
}

RAW_CASE(a_main_that_did_not_init_keeps_the_status) { return_beside(start_and_exit_with_7); }

static void* exit_with_0(void* unused) {
  shmem_global_exit(0);
  return unused;
}

static void let_another_thread_exit(void) {
  start_thread(exit_with_0);
  pause();
}

RAW_CASE(exit_handlers_of_main_are_not_cut_silently) {
  start();
  EXPECT(atexit(let_another_thread_exit) == 0);
}

static void* call_exit(void* unused) {
  exit(0);
  return unused;
}

static void let_a_second_thread_call_exit(void) {
  start_thread(call_exit);
  pause();
}

CASE(a_second_exit_is_named) {
  EXPECT(atexit(let_a_second_thread_call_exit) == 0);
  shmem_global_exit(7);
}
