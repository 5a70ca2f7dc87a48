/* Handlers of on_exit keep their place, and get the status. */
#include <dlfcn.h>
#include <shmem.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static void first(void) { printf("first "); }

static void second(int status, void* unused) {
  (void)unused;
  printf("second %d ", status);
}

static void third(void) { puts("third"); }

static void exit_with_next_status(int status, void* unused) {
  (void)unused;
  exit(status + 1);
}

int main(int argc, char** argv) {
  if (argc < 2) return 2;
  if (strcmp(argv[1], "load") == 0) return dlopen(argv[2], RTLD_NOW | RTLD_NODELETE) ? 7 : 2;
  shmem_init();
  if (atexit(third) != 0 || on_exit(second, NULL) != 0 || atexit(first) != 0) return 2;
  if (strcmp(argv[1], "no_global_exit") == 0) return 7;
  for (int i = 0; i < 4; i++) on_exit(exit_with_next_status, NULL);
  shmem_global_exit(3);
}
