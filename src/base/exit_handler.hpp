#pragma once

#include <dlfcn.h>
#include <gnu/lib-names.h>

namespace landfall {

/// ISO C leaves that name to programs, which may have one of their own. It is looked up at once,
/// since a later lookup would wait for any thread that loads a library.
inline void* const kOnExitOfLibc = ::dlsym(::dlopen(LIBC_SO, RTLD_LAZY | RTLD_NOLOAD), "on_exit");

inline void add_exit_handler(void (*handler)(int status, void* unused)) {
  reinterpret_cast<int (*)(void (*)(int, void*), void*)>(kOnExitOfLibc)(handler, nullptr);
}

}  // namespace landfall
