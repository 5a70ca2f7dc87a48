#pragma once

#include <fcntl.h>

#include <array>
#include <cstring>

#include "base/fd.hpp"
#include "base/time.hpp"

namespace landfall {

/// For how long the thread that made it has been ready to run without a core. A thread that is
/// stopped, frozen or asleep adds nothing.
class CoreWait {
 public:
  /// Zero where Linux does not tell.
  Duration total() const {
    std::array<char, 64> text{};
    if (pread(file_.get(), text.data(), text.size() - 1, 0) <= 0) return {};
    const char* second = std::strchr(text.data(), ' ');
    return std::chrono::nanoseconds(second == nullptr ? 0 : std::strtoll(second, nullptr, 10));
  }

 private:
  Fd file_{open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC)};
};

}  // namespace landfall
