/* Builds only when no macro is defined, with the compiler's default options and in any C or C++. */
#include <shmemx.h>

int main(void) {
  static struct { int first, second; } pair;
  shmem_init();
#if defined(LEFT_OUT_CALL)
  shmem_udcflush();
#elif defined(LEFT_OUT_TYPE)
  shmem_put(&pair, &pair, 1, 0);
#endif
  shmem_int_p(&pair.first, pair.second, 0);
  shmem_finalize();
  return 0;
}
