/* MADV_DONTNEED clears a static array also from a library that is loaded after shmem_init, and
 * through an address that was copied before. */
#include <dlfcn.h>
#include <shmem.h>
#include <stdio.h>
#include <sys/mman.h>

static volatile char array[1 << 16] __attribute__((aligned(1 << 16)));
static int failures;

static void expect_zeros(const char* how, int result) {
  if (result != 0 || array[0] != 0) failures += printf("not cleared: %s\n", how) != 0;
  array[0] = 1;
}

int main(int argc, char** argv) {
  if (argc != 2) return 2;
  int (*volatile copied)(void*, size_t, int) = madvise;
  array[0] = 1;
  expect_zeros("before the start", copied((char*)array, sizeof array, MADV_DONTNEED));
  shmem_init();
  expect_zeros("copied address", copied((char*)array, sizeof array, MADV_DONTNEED));
  for (int round = 0; round < 2; round++) {
    void* library = dlopen(argv[1], round == 0 ? RTLD_LAZY : RTLD_NOW);
    int (*drop)(volatile void*, size_t, int) = NULL;
    if (library != NULL) *(void**)&drop = dlsym(library, "drop");
    if (drop == NULL) return 2;
    expect_zeros("a library's madvise", drop(array, sizeof array, 0));
    expect_zeros("a library's syscall", drop(array, sizeof array, 1));
    dlclose(library);
  }
  return failures != 0;
}
