/* PE 0 fails, and stays for PE 1. Its timer must not ring meanwhile, after the destructors. */
#include <shmem.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

static void ring(int signal) { _exit(signal); }

/* The PE flushes just before it stays. */
static ssize_t look_at_timer(void* name, const char* bytes, size_t count) {
  (void)bytes;
  if (signal(SIGALRM, SIG_IGN) == SIG_IGN) mkdir(name, S_IRWXU);
  return (ssize_t)count;
}

static void write_last(void) {
  static char name[] = "ignored";
  fputc(0, fopencookie(name, "w", (cookie_io_functions_t){.write = look_at_timer}));
}

int main(void) {
  shmem_init();
  shmem_barrier_all();
  if (shmem_my_pe() != 0) shmem_barrier_all();
  return signal(SIGALRM, ring) != SIG_ERR && atexit(write_last) == 0 ? 3 : 2;
}
