/* A fork handler that is older than the library stores to the child's variables alone. */
#include <dlfcn.h>
#include <pthread.h>
#include <sys/wait.h>
#include <unistd.h>

static volatile int in_a_child;

static void in_child(void) { in_a_child = 1; }

int main(int argc, char** argv) {
  void (*init)(void) = NULL;
  if (argc != 2 || pthread_atfork(NULL, NULL, in_child) != 0) return 2;
  *(void**)&init = dlsym(dlopen(argv[1], RTLD_NOW), "shmem_init");
  if (init == NULL) return 2;
  init();
  if (fork() == 0) _exit(in_a_child ? 0 : 1);
  int status = -1;
  wait(&status);
  return status == 0 && !in_a_child ? 0 : 1;
}
