#include "on_exit.hpp"

#include <cxxabi.h>

#include <atomic>
#include <cstdint>
#include <cstdlib>
#include <optional>
#include <utility>

#include "imports.hpp"

namespace landfall::shmem {
namespace {

using OnExit = int (*)(ExitHandler, void*);

struct Handler {
  ExitHandler function;  ///< Null once the twin has taken it.
  void* argument;
};

/// Set in the thread that has called run_exit_handlers().
thread_local std::optional<int> status_for_twins;

void run_as_twin(void* entry) {
  if (!status_for_twins) return;
  auto& [function, argument] = *static_cast<Handler*>(entry);
  std::exchange(function, nullptr)(*status_for_twins, argument);
}

/// Lies below the twin, and so runs after it.
void run_unless_twin_has(int status, void* entry) {
  const auto [function, argument] = *static_cast<Handler*>(entry);
  std::free(entry);
  if (function != nullptr) function(status, argument);
}

// Not dlsym, which would wait for another thread's dlopen. And ISO C leaves the name to programs.
OnExit real_on_exit() {
  static std::atomic<std::uintptr_t> real = 0;
  if (real == 0) real = c_library_definition_of("on_exit");
  return reinterpret_cast<OnExit>(real.load());
}

int add(ExitHandler function, void* argument) {
  static char owner = 0;  // Without one, sanitizers drop the twin's argument.
  auto* const entry = static_cast<Handler*>(std::malloc(sizeof(Handler)));
  if (entry == nullptr) return -1;
  *entry = {function, argument};
  if (real_on_exit()(run_unless_twin_has, entry) != 0) {
    std::free(entry);
    return -1;
  }
  if (abi::__cxa_atexit(run_as_twin, entry, &owner) == 0) return 0;
  entry->function = nullptr;
  return -1;
}

}  // namespace

void follow_on_exit_in(const void* code) {
  if (definition_of("on_exit") == reinterpret_cast<std::uintptr_t>(real_on_exit()))
    redirect_in(code, "on_exit", reinterpret_cast<std::uintptr_t>(add));
}

void on_exit_only(ExitHandler handler) { real_on_exit()(handler, nullptr); }

bool can_run_exit_handlers() {
  const auto real = reinterpret_cast<std::uintptr_t>(real_on_exit());
  const bool is_hidden = was_loaded_earlier(real);
  // As with a static ThreadSanitizer. No import shows whether the program calls that one.
  if (is_hidden && is_defined_by_executable("on_exit")) return false;
  // Otherwise only a library that is loaded with RTLD_DEEPBIND goes past this one.
  return !is_imported("on_exit", [&](std::uintptr_t target) {
    return is_hidden ? target != reinterpret_cast<std::uintptr_t>(add) : target == real;
  });
}

void run_exit_handlers(int status) {
  status_for_twins = status;
  abi::__cxa_finalize(nullptr);
}

}  // namespace landfall::shmem

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): glibc's are reserved.
[[gnu::visibility("default")]] int on_exit(void (*function)(int, void*), void* argument) noexcept {
  return landfall::shmem::add(function, argument);
}
