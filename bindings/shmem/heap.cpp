#include "heap.hpp"

#include <bit>
#include <unordered_map>

#include "teams.hpp"

namespace landfall::shmem {
namespace {

constexpr std::size_t kDefaultAlignment = 64;
constexpr std::size_t kLargestAlignment = 2 << 20;

/// The program's blocks. Calls on the heap are collective, so no two run at once. Never destroyed:
/// at exit, other PEs may still use the blocks.
std::unordered_map<void*, Allocation>& blocks() {
  static auto* const instance = new std::unordered_map<void*, Allocation>;
  return *instance;
}

auto find_block(void* block) {
  const auto found = blocks().find(block);
  if (found == blocks().end()) refuse("ptr ({}) is not a live block of the symmetric heap", block);
  return found;
}

/// Keeps the Allocation that `make` returns. Gives null if there is no room for it.
template <class Make>
void* new_block(const char* call, const Make& make) {
  return guarded(call, [&]() -> void* {
    try {
      Allocation allocation = make();
      void* block = allocation.bytes().data();
      blocks().emplace(block, std::move(allocation));
      return block;
    } catch (const Error& error) {
      if (error.code() != Code::out_of_memory) throw;
      // Many programs do not check for null, and would crash without a hint.
      if (job().rank() == 0)
        fmt::print(stderr, "landfall: {} gives NULL: {}\n", call, error.what());
      return nullptr;
    }
  });
}

void* allocate(const char* call, std::size_t count, std::size_t size, std::size_t alignment) {
  if (count == 0 || size == 0) return nullptr;
  return new_block(call, [&] {
    if (std::has_single_bit(alignment) && alignment > kLargestAlignment) {
      meet(job().world(), "shmem_align");
      throw Error(Code::out_of_memory, "the heap can align a block to 2 MiB at most");
    }
    return job().allocate_bytes(count, size, alignment);
  });
}

}  // namespace

void forget_blocks() { blocks().clear(); }

}  // namespace landfall::shmem

using namespace landfall::shmem;  // NOLINT(google-build-using-namespace): C calls are global

void* shmem_malloc(size_t size) { return allocate(__func__, size, 1, kDefaultAlignment); }

void* shmem_malloc_with_hints(size_t size, long /*hints*/) { return shmem_malloc(size); }

void* shmem_calloc(size_t count, size_t size) {
  return allocate(__func__, count, size, kDefaultAlignment);
}

void* shmem_align(size_t alignment, size_t size) { return allocate(__func__, size, 1, alignment); }

void shmem_free(void* ptr) {
  if (ptr == nullptr || is_exiting()) return;
  guarded(__func__, [&] {
    const auto block = find_block(ptr);
    meet(job().world(), "shmem_free");
    blocks().erase(block);
  });
}

void* shmem_realloc(void* ptr, size_t size) {
  if (ptr == nullptr) return shmem_malloc(size);
  if (size == 0) {
    shmem_free(ptr);
    return nullptr;
  }
  return new_block(__func__, [&] {
    const auto old = find_block(ptr);
    job().reallocate_bytes(old->second, size, 1, kDefaultAlignment);
    return std::move(blocks().extract(old).mapped());
  });
}

void* shmalloc(size_t size) { return shmem_malloc(size); }
void* shmemalign(size_t alignment, size_t size) { return shmem_align(alignment, size); }
void* shrealloc(void* ptr, size_t size) { return shmem_realloc(ptr, size); }
void shfree(void* ptr) { shmem_free(ptr); }
