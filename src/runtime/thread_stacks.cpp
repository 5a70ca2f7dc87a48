#include "runtime/thread_stacks.hpp"

#include <dlfcn.h>
#include <pthread.h>

#include <cstddef>

namespace landfall {

void leave_room_in_thread_stacks() {
  constexpr std::size_t kRoom = 256 << 10;
  // It counts the thread-local data. glibc exports it, but not for linking.
  const auto least_stack = reinterpret_cast<std::size_t (*)(const pthread_attr_t*)>(
      ::dlsym(RTLD_DEFAULT, "__pthread_get_minstack"));
  pthread_attr_t defaults;
  if (least_stack == nullptr || ::pthread_getattr_default_np(&defaults) != 0) return;
  const std::size_t needed = least_stack(&defaults) + kRoom;
  std::size_t bytes = 0;
  ::pthread_attr_getstacksize(&defaults, &bytes);
  if (bytes < needed) {
    ::pthread_attr_setstacksize(&defaults, needed);
    ::pthread_setattr_default_np(&defaults);
  }
  ::pthread_attr_destroy(&defaults);
}

}  // namespace landfall
