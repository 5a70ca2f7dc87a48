#include "statics.hpp"

#include <link.h>
#include <pthread.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <filesystem>
#include <span>
#include <string>
#include <system_error>
#include <vector>

#include "runtime.hpp"

namespace landfall::shmem {
namespace {

/// Whole pages of the executable's variables.
struct Segment {
  std::byte* start = nullptr;
  std::size_t bytes = 0;
  Allocation in_heap = {};

  bool holds(const void* address, std::size_t count) const {
    const auto offset =
        reinterpret_cast<std::uintptr_t>(address) - reinterpret_cast<std::uintptr_t>(start);
    return offset < bytes && count <= bytes - offset;
  }
};

std::size_t page_bytes() { return static_cast<std::size_t>(getpagesize()); }
std::uintptr_t page_of(std::uintptr_t address) { return address - address % page_bytes(); }

/// The writable segments, less the part that the loader has since made read-only.
std::vector<Segment> writable_segments(const dl_phdr_info& program) {
  const std::span headers(program.dlpi_phdr, program.dlpi_phnum);
  const auto relro = std::ranges::find(headers, PT_GNU_RELRO, &ElfW(Phdr)::p_type);
  std::vector<Segment> segments;
  for (const auto& header : headers) {
    if (header.p_type != PT_LOAD || (header.p_flags & PF_W) == 0) continue;
    std::uintptr_t first = header.p_vaddr;
    const std::uintptr_t end = first + header.p_memsz;
    if (relro != headers.end() && first <= relro->p_vaddr && relro->p_vaddr < end) {
      first = relro->p_vaddr + relro->p_memsz;
    }
    if (first >= end) continue;
    auto* start = reinterpret_cast<std::byte*>(program.dlpi_addr + page_of(first));
    segments.push_back({start, page_of(end - 1) + page_bytes() - page_of(first)});
  }
  return segments;
}

struct Statics {
  Statics() {
    dl_iterate_phdr(
        [](dl_phdr_info* program, std::size_t /*size*/, void* self) {
          static_cast<Statics*>(self)->segments = writable_segments(*program);
          return 1;  // The executable comes first.
        },
        this);
  }

  std::vector<Segment> segments;
  bool shared = false;
  std::string why_private;
};

/// Never destroyed: the variables live in these allocations until the process is gone.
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
  if (!statics().shared) return;
  snapshots = new std::vector<void*>;
  for (const Segment& segment : statics().segments) {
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
    const Segment& segment = statics().segments[i];
    if (!InChild) {
      munmap((*snapshots)[i], segment.bytes);
    } else if (!map_over(segment, (*snapshots)[i], segment.bytes)) {
      std::perror("landfall: no memory for a forked child's static variables");
      _exit(EXIT_FAILURE);
    }
  }
  if (InChild) statics().shared = false;
  delete std::exchange(snapshots, nullptr);
}

/// Registered before the program's handlers, so that the child has its own variables first.
[[gnu::constructor]] void prepare_for_fork() {
  pthread_atfork(take_snapshots, use_snapshots<false>, use_snapshots<true>);
}

void move_into_heap(std::vector<Segment>& segments) {
  for (Segment& segment : segments) {
    segment.in_heap = job().allocate_bytes(segment.bytes, 1, page_bytes());
  }
  for (const Segment& segment : segments) {
    copy_onto_zeros(segment.in_heap.bytes().data(), segment);
    if (!map_over(segment, segment.in_heap.bytes().data(), 0)) {
      throw std::system_error(errno, std::generic_category(), "mapping the static variables");
    }
  }
}

}  // namespace

std::size_t static_bytes() {
  std::size_t bytes = 0;
  for (const Segment& segment : statics().segments) bytes += segment.bytes;
  return bytes;
}

bool is_only_thread() {
  return std::ranges::distance(std::filesystem::directory_iterator("/proc/self/task")) == 1;
}

void share_statics(bool only_thread) {
  Statics& all = statics();
  if (job().world().allreduce(only_thread ? 1 : 0, Reduction::min) == 0) {
    all.why_private = "the program started threads before shmem_init";
    return;
  }
  try {
    move_into_heap(all.segments);
  } catch (const Error& error) {
    if (error.code() != Code::out_of_memory) throw;
    for (Segment& segment : all.segments) segment.in_heap = {};
    all.why_private = error.what();
    return;
  }
  all.shared = true;
  job().world().barrier();  // No put may land before its target has copied.
}

void* find_symmetric(const volatile void* address, std::size_t bytes) {
  auto* place = static_cast<std::byte*>(const_cast<void*>(address));
  for (const Segment& segment : statics().segments) {
    if (statics().shared && segment.holds(place, bytes)) {
      return &segment.in_heap.bytes()[place - segment.start];
    }
  }
  return job().is_symmetric(place, bytes) ? place : nullptr;
}

void* symmetric(const char* argument, const volatile void* address, std::size_t bytes) {
  if (void* found = find_symmetric(address, bytes)) return found;
  const void* place = const_cast<const void*>(address);
  for (const Segment& segment : statics().segments) {
    if (segment.holds(place, bytes)) {
      refuse("{} is a static variable, and those are not symmetric in this run: {}", argument,
             statics().why_private);
    }
  }
  refuse(
      "{} ({} bytes at {}) is not symmetric: it must lie within one block from shmem_malloc, or "
      "within the executable's writable static variables",
      argument, bytes, place);
}

void* symmetric_words(const char* argument, const volatile void* address, std::size_t word_bytes,
                      std::size_t count) {
  if (reinterpret_cast<std::uintptr_t>(address) % word_bytes != 0) {
    refuse("{} is not aligned to {} bytes", argument, word_bytes);
  }
  return symmetric(argument, address, checked_product(count, word_bytes));
}

}  // namespace landfall::shmem
