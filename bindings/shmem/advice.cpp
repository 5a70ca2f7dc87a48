#include "advice.hpp"

#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <cstdarg>
#include <cstdint>

#include "base/load_hooks.hpp"
#include "executable.hpp"
#include "imports.hpp"
#include "mappings.hpp"
#include "on_exit.hpp"
#include "statics.hpp"

namespace landfall::shmem {
namespace {

constexpr int kDontNeedLocked = 24;  ///< Older headers lack MADV_DONTNEED_LOCKED.

using Madvise = int (*)(void*, std::size_t, int);
using Syscall = long (*)(long, ...);
std::atomic<Madvise> real_madvise = nullptr;
std::atomic<Syscall> real_syscall = nullptr;
std::atomic<bool> has_been_constructed = false;

/// The kernel would zero a snapshot's initialized pages, which may not get their values back. So it
/// only says what would have been wrong with those. `call` takes the others.
int call_around_first_values(Madvise call, const Segment& all, int advice) {
  std::byte* const end = all.start + all.bytes;
  std::byte* next = all.start;
  int error = 0;
  const auto go_to = [&](std::byte* beyond, bool is_kept) {
    if (next == beyond || (error != 0 && error != ENOMEM)) return;
    const int refuse_locked = advice == MADV_DONTNEED ? MS_INVALIDATE : 0;
    const long result = is_kept ? syscall(SYS_msync, next, beyond - next, MS_ASYNC | refuse_locked)
                                : call(next, beyond - next, advice);
    if (result != 0) error = errno == EBUSY ? EINVAL : errno;
    next = beyond;
  };
  for (const Segment& variables : variable_pages()) {
    const Segment pages = variables.between(all.start, end);
    const std::size_t kept_bytes = pages.bytes - zeros_at_first(pages).bytes;
    if (kept_bytes == 0) continue;
    go_to(pages.start, false);
    go_to(pages.start + kept_bytes, true);
  }
  go_to(end, false);
  if (error != 0) errno = error;
  return error != 0 ? -1 : 0;
}

/// Calls `take` for the variables' pages among `all`, and their position as for reset_variables.
template <class Take>
void for_variables_in(const Segment& all, Take take) {
  std::size_t position = 0;
  for (const Segment& variables : variable_pages()) {
    const Segment pages = variables.between(all.start, all.start + all.bytes);
    if (pages.bytes > 0) take(pages, position + (pages.start - variables.start));
    position += variables.bytes;
  }
}

/// Completes a call to which the kernel has answered `result`.
int complete(int result, const Segment& all) {
  // With ENOMEM it has only skipped what is not mapped.
  if (result != 0 && errno != ENOMEM) return result;
  if (!variables_are_shared() && !variables_are_a_snapshot()) return result;
  const int error = errno;
  bool is_done = true;
  for_variables_in(all, [&](const Segment& pages, std::size_t position) {
    is_done = reset_variables(pages, position) && is_done;
  });
  errno = is_done ? error : EINVAL;
  return is_done ? result : -1;
}

/// A guard drops nothing from a shared mapping. That is done now, since a thread may store to the
/// pages as soon as another removes the guard.
void reset_under_new_guard(const Segment& pages, std::size_t position) {
  const bool needs_access = zeros_at_first(pages).bytes < pages.bytes;
  if (needs_access) syscall(SYS_madvise, pages.start, pages.bytes, kRemoveGuard);
  reset_variables(pages, position);
  if (needs_access) syscall(SYS_madvise, pages.start, pages.bytes, kInstallGuard);
}

/// A snapshot has no file behind its pages, so nothing can wait under a guard.
void remove_guards_from_first_values(const Segment& pages, std::size_t position) {
  const auto remove = [&](const Segment& guard) {
    if (syscall(SYS_madvise, guard.start, guard.bytes, kRemoveGuard) == 0)
      reset_variables(guard, position + (guard.start - pages.start));
  };
  const Segment initialized{pages.start, pages.bytes - zeros_at_first(pages).bytes};
  if (initialized.bytes > 0) for_each_guard(initialized, std::cref(remove));
}

int advise_with(Madvise call, void* start, std::size_t bytes, int advice) {
  const auto first = reinterpret_cast<std::uintptr_t>(start);
  const Segment all{static_cast<std::byte*>(start),
                    (bytes + page_bytes() - 1) / page_bytes() * page_bytes()};
  const bool is_range = first % page_bytes() == 0 && first < first + all.bytes;
  if (is_range && advice == kInstallGuard && variables_are_shared()) {
    const int result = call(start, bytes, advice);
    if (result == 0) for_variables_in(all, reset_under_new_guard);
    return result;
  }
  if (is_range && advice == kRemoveGuard && variables_are_a_snapshot() && !variables_are_shared())
    for_variables_in(all, remove_guards_from_first_values);
  if (!is_range || (advice != MADV_DONTNEED && advice != kDontNeedLocked))
    return call(start, bytes, advice);
  return complete(variables_are_a_snapshot() ? call_around_first_values(call, all, advice)
                                             : call(start, bytes, advice),
                  all);
}

int advise(void* start, std::size_t bytes, int advice) {
  return advise_with(real_madvise, start, bytes, advice);
}

int advise_by_number(void* start, std::size_t bytes, int advice) {
  return static_cast<int>(real_syscall.load()(SYS_madvise, start, bytes, advice));
}

/// Like the C library's, it passes six words on, however many it got. If they were parameters, the
/// compiler could write the last one back, to what may be a variable of the caller's.
long call_system(long number, ...) {
  std::array<long, 6> words{};
  std::va_list arguments;
  va_start(arguments, number);
  for (long& word : words) word = va_arg(arguments, long);
  va_end(arguments);
  const auto [a, b, c, d, e, f] = words;
  if (number != SYS_madvise) return real_syscall.load()(number, a, b, c, d, e, f);
  return advise_with(advise_by_number, reinterpret_cast<void*>(a), b, static_cast<int>(c));
}

void find_real_calls() {
  real_madvise = reinterpret_cast<Madvise>(definition_of("madvise"));
  real_syscall = reinterpret_cast<Syscall>(definition_of("syscall"));
}

void follow_advice_in(const void* code) {
  find_real_calls();
  redirect_in(code, "madvise", reinterpret_cast<std::uintptr_t>(advise));
  redirect_in(code, "syscall", reinterpret_cast<std::uintptr_t>(call_system));
}

[[gnu::constructor]] void note_construction() { has_been_constructed = true; }

}  // namespace

void follow_advice() {
  find_real_calls();
  redirect("madvise", reinterpret_cast<std::uintptr_t>(advise));
  redirect("syscall", reinterpret_cast<std::uintptr_t>(call_system));
}

}  // namespace landfall::shmem

void landfall_on_load(const void* code) {
  // The first calls come too early for a sanitizer.
  if (!landfall::shmem::has_been_constructed) return;
  landfall::shmem::follow_advice_in(code);
  landfall::shmem::follow_on_exit_in(code);
}

// The start-up code of the program and of each library calls this, if anything defines it: after
// the loader has bound the object, and before its constructors.
// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming): glibc's name.
extern "C" [[gnu::visibility("default")]] void __gmon_start__();
void __gmon_start__() {
  if (landfall::shmem::has_been_constructed) landfall::run_load_hooks(__builtin_return_address(0));
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)
