#pragma once

#include <string>

#include "landfall/error.hpp"

namespace landfall {

/// The reason to abort with when an exception unwinds `what`. It quotes the library's own Error.
inline std::string describe_unwinding(const std::string& what) {
  std::string reason = "an exception unwound " + what;
  if (detail::newest_error.object == nullptr) return reason;
  return reason + " after this error: " + detail::newest_error.message.data();
}

}  // namespace landfall
