#pragma once

#include <sys/syscall.h>
#include <unistd.h>

#include <functional>
#include <future>

namespace landfall::test {

/// Runs `action` on a thread that has another user's id. False if this process cannot take one.
inline bool as_another_user(const std::function<void()>& action) {
  constexpr uid_t kNobody = 65534;
  return geteuid() != kNobody && std::async(std::launch::async, [&] {
                                   // The C library's call would change every thread.
                                   if (syscall(SYS_setresuid, -1, kNobody, -1) != 0) return false;
                                   action();
                                   return true;
                                 }).get();
}

}  // namespace landfall::test
