#include "on_exit.hpp"

#include <cxxabi.h>
#include <dlfcn.h>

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

OnExit next_on_exit() {
  void* const next = dlsym(RTLD_NEXT, "on_exit");
  return next != nullptr ? reinterpret_cast<OnExit>(next)
                         : reinterpret_cast<OnExit>(definition_of("on_exit"));
}

int add(ExitHandler function, void* argument) {
  static char owner = 0;  // Without one, sanitizers drop the twin's argument.
  auto* const entry = static_cast<Handler*>(std::malloc(sizeof(Handler)));
  if (entry == nullptr) return -1;
  *entry = {function, argument};
  if (next_on_exit()(run_unless_twin_has, entry) != 0) {
    std::free(entry);
    return -1;
  }
  if (abi::__cxa_atexit(run_as_twin, entry, &owner) == 0) return 0;
  entry->function = nullptr;
  return -1;
}

}  // namespace

void on_exit_only(ExitHandler handler) {
  static const OnExit kOnExit = next_on_exit();
  kOnExit(handler, nullptr);
}

bool can_run_exit_handlers() {
  const auto next = reinterpret_cast<std::uintptr_t>(next_on_exit());
  // Otherwise only a library that is loaded with RTLD_DEEPBIND goes past this one.
  return was_loaded_earlier(next) ? !is_imported("on_exit") : !is_imported("on_exit", next);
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
