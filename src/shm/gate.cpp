#include "shm/gate.hpp"

#include <sodium.h>
#include <sys/mman.h>
#include <unistd.h>

namespace landfall {
namespace {

// Between 20 and 32 TiB: above AddressSanitizer's shadow, below LazyMapping's homes, and far from
// where Linux puts anything unasked. Two gates meet in one of 3 billion cases.
constexpr std::uint64_t kLowestAddress = std::uint64_t{20} << 40;
constexpr std::uint64_t kAddresses = std::uint64_t{12} << 40;

}  // namespace

Gate::Gate() {
  const std::uint64_t size = getpagesize();
  const std::uint64_t address = kLowestAddress + size * randombytes_uniform(kAddresses / size);
  void* page = mmap(reinterpret_cast<void*>(address), size, PROT_READ | PROT_WRITE,
                    MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (page == MAP_FAILED) return;
  // A child's descendant could get this process's pid.
  if (page != reinterpret_cast<void*>(address) || madvise(page, size, MADV_DONTFORK) != 0) {
    munmap(page, size);
    return;
  }
  key_.address = address;
  randombytes_buf(&key_.word, sizeof key_.word);
  *static_cast<std::uint64_t*>(page) = key_.word;
}

void Gate::shut() const {
  if (key_.address != 0) mprotect(reinterpret_cast<void*>(key_.address), getpagesize(), PROT_NONE);
}

Gate::~Gate() {
  if (key_.address != 0) munmap(reinterpret_cast<void*>(key_.address), getpagesize());
}

}  // namespace landfall
