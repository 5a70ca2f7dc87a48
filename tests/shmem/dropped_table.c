/* An initialized table never holds zeros, during a MADV_DONTNEED or after one that has failed. */
#include <pthread.h>
#include <shmem.h>
#include <stdatomic.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

enum { kBytes = 1 << 16 };

static volatile char table[kBytes] __attribute__((aligned(kBytes))) = {7};
static atomic_int is_reading, is_done, saw_zero;

static int drop(void) { return madvise((char*)table, kBytes, MADV_DONTNEED); }

static void* read_table(void* unused) {
  while (!is_done) {
    if (table[0] != 7) saw_zero = 1;
    is_reading = 1;
  }
  return unused;
}

static int is_read_meanwhile(void) {
  pthread_t reader;
  if (pthread_create(&reader, NULL, read_table, NULL) != 0) return 2;
  while (!is_reading) usleep(100);
  int failures = 0;
  for (int round = 0; round < 1000; round++) failures += drop() != 0;
  is_done = 1;
  pthread_join(reader, NULL);
  return failures != 0 || saw_zero;
}

static int is_protected(void) {
  if (mprotect((char*)table, kBytes, PROT_READ) != 0) return 2;
  drop();
  return table[0] != 7;
}

/* With a second argument, it runs in a forked child. */
int main(int argc, char** argv) {
  if (argc < 2) return 2;
  shmem_init();
  if (argc > 2 && fork() != 0) {
    int status = -1;
    wait(&status);
    return status != 0;
  }
  return strcmp(argv[1], "is_protected") == 0 ? is_protected() : is_read_meanwhile();
}
