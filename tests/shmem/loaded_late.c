/* A fork handler that is older than the library stores to the child's variables alone.
 * The program's calls of madvise are followed too. */
#include <dlfcn.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

static volatile int in_a_child;
static volatile char array[1 << 16] __attribute__((aligned(1 << 16)));

static void in_child(void) { in_a_child = 1; }

int main(int argc, char** argv) {
  void (*init)(void) = NULL;
  if (argc != 2 || pthread_atfork(NULL, NULL, in_child) != 0) return 2;
  *(void**)&init = dlsym(dlopen(argv[1], RTLD_NOW), "shmem_init");
  if (init == NULL) return 2;
  init();
  array[0] = 1;
  if (madvise((char*)array, sizeof array, MADV_DONTNEED) != 0 || array[0] != 0) return 3;
  if (fork() == 0) _exit(in_a_child ? 0 : 1);
  int status = -1;
  wait(&status);
  return status == 0 && !in_a_child ? 0 : 1;
}
