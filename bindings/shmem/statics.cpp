#include "statics.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <string>
#include <system_error>
#include <vector>

#include "base/scope_exit.hpp"
#include "executable.hpp"
#include "fork.hpp"
#include "mappings.hpp"
#include "protections.hpp"
#include "runtime.hpp"

namespace landfall::shmem {
namespace {

/// Moves as one. Other threads wait for that long.
constexpr std::size_t kPieceBytes = 16 << 20;

struct Statics {
  Allocation in_heap;  ///< The pages of variable_pages(), one after the other.
  bool symmetric = false;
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

ino_t identity_of(int descriptor) {
  struct stat status {};
  return fstat(descriptor, &status) == 0 ? status.st_ino : 0;
}

/// A heap's file that variables are mapped from. It outlasts their job.
class KeptFile {
 public:
  KeptFile() = default;
  explicit KeptFile(const Allocation::File& file)
      : file_{fcntl(file.descriptor, F_DUPFD_CLOEXEC, 3), file.offset},
        identity_(identity_of(file.descriptor)) {
    if (!exists())
      throw std::system_error(errno, std::generic_category(), "keeping the heap's file");
  }

  bool exists() const { return file_.descriptor >= 0; }

  void forget() {
    if (is_open()) close(file_.descriptor);
    file_ = {};
  }

  /// As copy_variables. The program may have protected, unmapped or replaced any of the pages.
  void copy(std::byte* to, const Segment& from, std::size_t position) const {
    if (from.bytes == 0) return;
    const bool has_file = is_open();
    const auto take = [&](const MappedPart& part) {
      const auto& [pages, access, shared_file] = part;
      const std::size_t offset = pages.start - from.start;
      if (has_file && shared_file == identity_) return read(to + offset, pages, position + offset);
      const bool is_guard = (access & PROT_READ) == 0;
      if (is_guard) mprotect(pages.start, pages.bytes, access | PROT_READ);
      const auto copy_run = [&](const Segment& run, bool is_installed_guard) {
        if (!is_installed_guard) copy_onto_zeros(to + (run.start - from.start), run);
      };
      split_at_guards(pages, std::cref(copy_run));
      if (is_guard) mprotect(pages.start, pages.bytes, access);
    };
    if (for_each_mapping(from, std::cref(take))) return;
    has_file ? read(to, from, position) : copy_onto_zeros(to, from);
  }

  bool backs(const MappedPart& part) const { return exists() && part.shared_file == identity_; }

  /// The first way outlasts the descriptor, and the second also takes protected and locked pages.
  bool clear(const Segment& pages, std::size_t position) const {
    return syscall(SYS_madvise, pages.start, pages.bytes, MADV_REMOVE) == 0 ||
           (is_open() &&
            syscall(SYS_fallocate, file_.descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                    file_.offset + position, pages.bytes) == 0);
  }

 private:
  void read(std::byte* to, const Segment& from, std::size_t position) const {
    const int file = file_.descriptor;
    const auto first = static_cast<off_t>(file_.offset + position);
    const off_t end = first + static_cast<off_t>(from.bytes);
    for (off_t data = lseek(file, first, SEEK_DATA); data >= 0 && data < end;) {
      const off_t hole = std::min(end, lseek(file, data, SEEK_HOLE));
      // Not through `from`, where the program may have a guard page.
      const long bytes = syscall(SYS_pread64, file, to + (data - first), hole - data, data);
      if (bytes <= 0) return copy_onto_zeros(to, from);
      data = lseek(file, data + bytes, SEEK_DATA);
    }
  }

  /// False too if the program has closed it.
  bool is_open() const { return exists() && identity_of(file_.descriptor) == identity_; }

  Allocation::File file_;
  ino_t identity_ = 0;
};

/// Changes under fork_mutex(). A fork may come between two pieces of a move.
struct Mapping {
  KeptFile file;  ///< None while the variables are the executable's own.
  KeptFile next;
  std::size_t moved_bytes = 0;  ///< These come from `next` already.
};

constinit Mapping mapping;
/// In a forked child, whose private pages do not come from the executable's file.
bool is_snapshot = false;

/// Not through libc, where ThreadSanitizer would take it for a store to every variable.
bool map_over(const Segment& pages, const Allocation::File& file, std::size_t position) {
  return syscall(SYS_mmap, pages.start, pages.bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED,
                 file.descriptor, file.offset + position) != -1;
}

/// One allocation, since PEs that run different executables have different segments. As the job's
/// first, it takes the sparse part of the heap.
void move_into_heap(Statics& all, const OtherThreads& threads) {
  all.in_heap = job().allocate_bytes(static_bytes(), 1, page_bytes());
  const Allocation::File file = all.in_heap.file();
  Protections protections;
  protections.note();
  const ScopeExit forgets([&] { protections.forget(); });
  const KeptFile next(file);
  std::unique_lock no_fork(fork_mutex());
  mapping.next = next;
  no_fork.unlock();
  std::size_t position = 0;
  for (const Segment& segment : variable_pages()) {
    for (std::size_t done = 0; done < segment.bytes; done += kPieceBytes) {
      const Segment piece{segment.start + done, std::min(kPieceBytes, segment.bytes - done)};
      std::byte* const copy = &all.in_heap.bytes()[position];
      const bool moved = threads.hold(piece, [&] {
        copy_variables(copy, piece, position);
        if (!map_over(piece, file, position)) return false;
        mapping.moved_bytes = position + piece.bytes;
        return true;
      });
      if (!moved)
        throw std::system_error(errno, std::generic_category(), "mapping the static variables");
      position += piece.bytes;
    }
  }
  protections.load_guarded_first_values();
  protections.restore();
  no_fork.lock();
  mapping.file.forget();
  mapping = {mapping.next, {}, 0};
}

}  // namespace

std::size_t static_bytes() {
  std::size_t bytes = 0;
  for (const Segment& segment : variable_pages()) bytes += segment.bytes;
  return bytes;
}

bool variables_are_shared() { return mapping.file.exists() || mapping.next.exists(); }

bool variables_are_a_snapshot() { return is_snapshot; }

void forget_shared_variables() {
  statics().symmetric = false;
  mapping.file.forget();
  mapping.next.forget();
  mapping.moved_bytes = 0;
  is_snapshot = true;
}

void copy_variables(std::byte* to, const Segment& from, std::size_t position) {
  const std::size_t moved =
      std::clamp(mapping.moved_bytes, position, position + from.bytes) - position;
  mapping.next.copy(to, {from.start, moved}, position);
  mapping.file.copy(to + moved, {from.start + moved, from.bytes - moved}, position + moved);
}

bool reset_variables(const Segment& pages, std::size_t position) {
  bool is_done = true;
  bool has_seen = false;
  const auto reset = [&](const MappedPart& part) {
    const KeptFile& file = mapping.next.backs(part) ? mapping.next : mapping.file;
    has_seen = true;
    if (file.backs(part)) {
      // The others are only written over, so that they never hold zeros, also if that fails.
      const Segment zeros = zeros_at_first(part.pages);
      if (zeros.bytes > 0)
        is_done = file.clear(zeros, position + (zeros.start - pages.start)) && is_done;
    } else if (!is_snapshot || part.shared_file != 0) {
      return;  // The program's own mapping.
    }
    is_done = load_first_values(part.pages) && is_done;
  };
  for_each_mapping(pages, std::cref(reset));
  return is_done && has_seen;
}

void share_statics(OtherThreads& threads) {
  if (job().world().allreduce(threads.can_be_held() ? 1 : 0, Reduction::min) == 0) return;
  move_into_heap(statics(), threads);
  statics().symmetric = true;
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
    refuse(
        "{} is a static variable, and those are not symmetric in this run: a PE had a thread that "
        "blocked SIGSEGV during shmem_init",
        argument);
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
