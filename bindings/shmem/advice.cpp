#include "advice.hpp"

#include <sys/mman.h>
#include <sys/syscall.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <cstdint>

#include "executable.hpp"
#include "imports.hpp"
#include "statics.hpp"

namespace landfall::shmem {
namespace {

constexpr int kDontNeedLocked = 24;  ///< Older headers lack MADV_DONTNEED_LOCKED.

using Madvise = int (*)(void*, std::size_t, int);
using Syscall = long (*)(long, ...);
std::atomic<Madvise> real_madvise = nullptr;
std::atomic<Syscall> real_syscall = nullptr;

/// Completes a call to which the kernel has answered `result`.
int complete(int result, void* start, std::size_t bytes, int advice) {
  // With ENOMEM it has only skipped what is not mapped.
  if ((advice != MADV_DONTNEED && advice != kDontNeedLocked) || (result != 0 && errno != ENOMEM))
    return result;
  const int error = errno;
  auto* const first = static_cast<std::byte*>(start);
  std::byte* const end = first + (bytes + page_bytes() - 1) / page_bytes() * page_bytes();
  bool is_done = true;
  std::size_t position = 0;
  for (const Segment& variables : variable_pages()) {
    const Segment pages = variables.between(first, end);
    if (pages.bytes > 0)
      is_done = reset_variables(pages, position + (pages.start - variables.start)) && is_done;
    position += variables.bytes;
  }
  errno = is_done ? error : EINVAL;
  return is_done ? result : -1;
}

int advise(void* start, std::size_t bytes, int advice) {
  return complete(real_madvise.load()(start, bytes, advice), start, bytes, advice);
}

/// Like the C library's, it passes six words on, however many it got.
long call_system(long number, long a, long b, long c, long d, long e, long f) {
  if (number != SYS_madvise) return real_syscall.load()(number, a, b, c, d, e, f);
  return complete(static_cast<int>(real_syscall.load()(number, a, b, c)),
                  reinterpret_cast<void*>(a), b, static_cast<int>(c));
}

}  // namespace

void follow_advice() {
  real_madvise = reinterpret_cast<Madvise>(definition_of("madvise"));
  real_syscall = reinterpret_cast<Syscall>(definition_of("syscall"));
  redirect("madvise", reinterpret_cast<std::uintptr_t>(advise), Callers::all_loaded);
  // Libraries wait on futexes through it, and some start threads or patch code.
  redirect("syscall", reinterpret_cast<std::uintptr_t>(call_system), Callers::executable);
}

}  // namespace landfall::shmem
