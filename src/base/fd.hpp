#pragma once

#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <string>
#include <system_error>
#include <utility>

#include "base/limit_hint.hpp"
#include "landfall/error.hpp"

namespace landfall {

/// With F_SETSIG, tells Landfall's own files from the program's. It has no effect, since nobody
/// asks for their events.
inline constexpr int kOwnFileMark = SIGSTKFLT;

/// Owns a file descriptor.
class Fd {
 public:
  Fd() = default;
  explicit Fd(int fd) : fd_(fd) {}
  Fd(Fd&& other) noexcept : fd_(std::exchange(other.fd_, -1)) {}
  Fd& operator=(Fd other) noexcept {
    std::swap(fd_, other.fd_);
    return *this;
  }
  ~Fd() {
    if (fd_ >= 0) ::close(fd_);
  }

  int get() const { return fd_; }
  explicit operator bool() const { return fd_ >= 0; }

 private:
  int fd_ = -1;
};

/// Returns a system call's result, or throws "cannot `action`: reason" if it is negative.
template <class Result>
Result checked(Result result, std::string_view action, Code code = Code::startup) {
  if (result >= 0) return result;
  const int error = errno;
  throw Error(code, "cannot " + std::string(action) + ": " +
                        std::generic_category().message(error) + limit_hint(error));
}

}  // namespace landfall
