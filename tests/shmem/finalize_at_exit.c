/* Exit handlers call MPI_Finalize. The argument says what PE 0 does as the job ends: it "dies",
 * "computes", "is-gone" before the others make that call, or "saves" for long in a handler.
 * Or it "fails" by returning 3, or saves while "all-fail". Or all fail, and "go-on" after that
 * call. */
#include <mpi.h>
#include <shmem.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static int me = 0;
static int awaited_process = 0;

static void say_so(void) {
  int has_ended = 0;
  MPI_Finalized(&has_ended);
  if (has_ended) printf("PE %d: MPI has ended, and the next handler ran\n", me);
}

static void finalize_once(void) {
  while (awaited_process != 0 && kill(awaited_process, 0) == 0) usleep(10000);
  int has_ended = 0;
  MPI_Finalized(&has_ended);
  if (!has_ended) MPI_Finalize();
}

/* Longer than MPI_Finalize may wait for a PE that is gone. */
static void save(void) { sleep(6); }

static void finalize_and_go_on(void) {
  MPI_Finalize();
  save();
  shmem_barrier_all();
  puts("the handler has gone on");
}

int main(int argc, char** argv) {
  static int others = 0;
  static int process = 0;
  process = getpid();
  MPI_Init(&argc, &argv);
  if (atexit(say_so) != 0) return 2;
  for (int library = 0; library < 2; library++) {
    if (atexit(finalize_once) != 0) return 2;
  }
  shmem_init();
  me = shmem_my_pe();
  if (strcmp(argv[1], "all-fail") == 0) return me != 0 || atexit(save) == 0 ? 3 : 2;
  if (strcmp(argv[1], "go-on") == 0) return atexit(finalize_and_go_on) == 0 ? 3 : 2;
  if (me == 0) {
    shmem_wait_until(&others, SHMEM_CMP_EQ, shmem_n_pes() - 1);
    if (strcmp(argv[1], "dies") == 0) raise(SIGKILL);
    if (strcmp(argv[1], "fails") == 0) return 3;
    if (strcmp(argv[1], "saves") == 0 && atexit(save) == 0) shmem_global_exit(3);
    __atomic_store_n(&others, -1, __ATOMIC_SEQ_CST);
    for (;;) pause();
  }
  if (strcmp(argv[1], "is-gone") == 0) awaited_process = shmem_g(&process, 0);
  shmem_atomic_inc(&others, 0);
  if (me != 1) shmem_barrier_all();
  while (shmem_atomic_fetch(&others, 0) != -1) continue;
  shmem_global_exit(0);
}
