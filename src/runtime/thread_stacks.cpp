#include "runtime/thread_stacks.hpp"

#include <dlfcn.h>
#include <pthread.h>

#include <cstddef>

namespace landfall {
namespace {

/// It counts the thread-local data. glibc exports it, but not for linking. It is looked up now,
/// since a join may be awaited by a plugin's constructor, which holds the loader's lock.
const auto kLeastStack = reinterpret_cast<std::size_t (*)(const pthread_attr_t*)>(
    ::dlsym(RTLD_DEFAULT, "__pthread_get_minstack"));

}  // namespace

void leave_room_in_thread_stacks() {
  constexpr std::size_t kRoom = 256 << 10;
  pthread_attr_t defaults;
  if (kLeastStack == nullptr || ::pthread_getattr_default_np(&defaults) != 0) return;
  const std::size_t needed = kLeastStack(&defaults) + kRoom;
  std::size_t bytes = 0;
  ::pthread_attr_getstacksize(&defaults, &bytes);
  if (bytes < needed) {
    ::pthread_attr_setstacksize(&defaults, needed);
    ::pthread_setattr_default_np(&defaults);
  }
  ::pthread_attr_destroy(&defaults);
}

}  // namespace landfall
