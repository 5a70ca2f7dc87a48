/* Built twice with no build id. The two have the same sizes, but their variables are swapped. */
#include <shmem.h>

#ifdef SWAPPED
long salt = 1, heat = 1;
#else
long heat = 1, salt = 1;
#endif

int main(void) {
  shmem_init();
  if (shmem_my_pe() == 0) shmem_long_p(&salt, 35, 1);
  shmem_finalize();
  return heat == 1 ? 0 : 2;
}
