#include "statics.hpp"

#include <pthread.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <string>
#include <system_error>
#include <vector>

#include "executable.hpp"
#include "runtime.hpp"

namespace landfall::shmem {
namespace {

struct Statics {
  Allocation in_heap;  ///< The pages of variable_pages(), one after the other.
  bool symmetric = false;
  bool mapped_shared = false;  ///< Stays true after their job, until they move again.
  std::string why_private;
};

/// Never destroyed: the variables live in this allocation until the process is gone.
Statics& statics() {
  static auto* const instance = new Statics;
  return *instance;
}

/// Not memcpy: that would touch pages of zeros, and a sanitizer would object to the gaps between
/// variables.
[[gnu::no_sanitize("address", "thread")]] void copy_onto_zeros(void* to, const Segment& from) {
  const auto* words = reinterpret_cast<const volatile std::uint64_t*>(from.start);
  for (std::size_t i = 0; i < from.bytes / sizeof(*words); ++i) {
    if (const std::uint64_t word = words[i]) static_cast<std::uint64_t*>(to)[i] = word;
  }
}

/// With `old_bytes` 0, the pages stay mapped at `pages` as well.
bool map_over(const Segment& segment, void* pages, std::size_t old_bytes) {
  return mremap(pages, old_bytes, segment.bytes, MREMAP_MAYMOVE | MREMAP_FIXED, segment.start) !=
         MAP_FAILED;
}

// A forked child must not share variables with its parent, so it gets a snapshot.
thread_local std::vector<void*>* snapshots = nullptr;

void take_snapshots() {
  if (!statics().mapped_shared) return;
  snapshots = new std::vector<void*>;
  for (const Segment& segment : variable_pages()) {
    void* pages =
        mmap(nullptr, segment.bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (pages != MAP_FAILED) copy_onto_zeros(pages, segment);
    snapshots->push_back(pages);
  }
}

template <bool InChild>
void use_snapshots() {
  if (snapshots == nullptr) return;
  for (std::size_t i = 0; i < snapshots->size(); ++i) {
    const Segment& segment = variable_pages()[i];
    if (!InChild) {
      munmap((*snapshots)[i], segment.bytes);
    } else if (!map_over(segment, (*snapshots)[i], segment.bytes)) {
      std::perror("landfall: no memory for a forked child's static variables");
      _exit(EXIT_FAILURE);
    }
  }
  if (InChild) statics().symmetric = statics().mapped_shared = false;
  delete std::exchange(snapshots, nullptr);
}

/// Registered before the program's handlers, so that the child has its own variables first.
[[gnu::constructor]] void prepare_for_fork() {
  pthread_atfork(take_snapshots, use_snapshots<false>, use_snapshots<true>);
}

/// One allocation, since PEs that run different executables have different segments.
void move_into_heap(Statics& all) {
  all.in_heap = job().allocate_bytes(static_bytes(), 1, page_bytes());
  all.mapped_shared = true;
  std::byte* pages = all.in_heap.bytes().data();
  for (const Segment& segment : variable_pages()) {
    copy_onto_zeros(pages, segment);
    if (!map_over(segment, pages, 0)) {
      throw std::system_error(errno, std::generic_category(), "mapping the static variables");
    }
    pages += segment.bytes;
  }
}

}  // namespace

std::size_t static_bytes() {
  std::size_t bytes = 0;
  for (const Segment& segment : variable_pages()) bytes += segment.bytes;
  return bytes;
}

void share_statics(bool only_thread) {
  Statics& all = statics();
  if (job().world().allreduce(only_thread ? 1 : 0, Reduction::min) == 0) {
    all.why_private = "the program started threads before shmem_init";
    return;
  }
  try {
    move_into_heap(all);
  } catch (const Error& error) {
    if (error.code() != Code::out_of_memory) throw;
    all.why_private = error.what();
    return;
  }
  all.symmetric = true;
  job().world().barrier();  // No put may land before its target has copied.
}

void unshare_statics() {
  statics().symmetric = false;
  statics().in_heap = {};  // Their own mapping keeps the pages.
}

void* find_symmetric(const volatile void* address, std::size_t bytes) {
  auto* place = static_cast<std::byte*>(const_cast<void*>(address));
  std::size_t offset = 0;
  for (const Segment& segment : variable_pages()) {
    if (statics().symmetric && segment.holds(place, bytes)) {
      return &statics().in_heap.bytes()[offset + (place - segment.start)];
    }
    offset += segment.bytes;
  }
  return job().is_symmetric(place, bytes) ? place : nullptr;
}

void* symmetric(const char* argument, const volatile void* address, std::size_t bytes, int pe) {
  const void* place = const_cast<const void*>(address);
  const bool is_variable = std::ranges::any_of(
      variable_pages(), [&](const Segment& segment) { return segment.holds(place, bytes); });
  void* found = find_symmetric(address, bytes);
  if (is_variable && !runs_this_executable(pe)) {
    refuse("{} is a static variable, but PE {} runs another executable: use shmem_malloc", argument,
           pe);
  }
  if (found != nullptr) return found;
  if (is_variable) {
    refuse("{} is a static variable, and those are not symmetric in this run: {}", argument,
           statics().why_private);
  }
  if (is_constant(place, bytes)) {
    refuse("{} is a constant, which can only be read, and only from a PE of the same executable",
           argument);
  }
  refuse(
      "{} ({} bytes at {}) is not symmetric: it must lie within one block from shmem_malloc, or "
      "within the executable's writable static variables",
      argument, bytes, place);
}

void* symmetric_words(const char* argument, const volatile void* address, std::size_t word_bytes,
                      int pe, std::size_t count) {
  if (reinterpret_cast<std::uintptr_t>(address) % word_bytes != 0) {
    refuse("{} is not aligned to {} bytes", argument, word_bytes);
  }
  return symmetric(argument, address, checked_product(count, word_bytes), pe);
}

}  // namespace landfall::shmem
