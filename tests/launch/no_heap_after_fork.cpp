// Preloaded, it ends a grandchild that allocates before it runs a program. A launcher's child is
// its keeper, whose threads may hold the allocator's lock just as it forks a rank.
#include <pthread.h>
#include <unistd.h>

#include <cstddef>

extern "C" void* libc_malloc(std::size_t size) __asm__("__libc_malloc");

namespace {

int generation = 0;

[[gnu::constructor]] void count_generations() {
  pthread_atfork(nullptr, nullptr, [] { ++generation; });
}

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): libc's are reserved.
extern "C" [[gnu::visibility("default")]] void* malloc(std::size_t size) noexcept {
  if (generation > 1) _exit(99);
  return libc_malloc(size);
}
