/* Must not run destructors beside the thread of own_library.c. */
#include <shmem.h>

int main(void) {
  shmem_init();
  shmem_global_exit(3);
}
