#pragma once

#include <fmt/format.h>

#include "landfall/error.hpp"
#include "shm/node_status.hpp"

namespace landfall {

/// A destructor's reason to abort. It needs no heap, since the lack of one may be that reason.
template <class... Args>
Text format_reason(fmt::format_string<Args...> text, Args&&... args) {
  Text reason{};
  fmt::format_to_n(reason.data(), reason.size() - 1, text, std::forward<Args>(args)...);
  return reason;
}

/// The reason to abort with when an exception unwinds `what`. It quotes the library's own Error.
inline Text describe_unwinding(const char* what) {
  if (detail::newest_error.object == nullptr) return format_reason("an exception unwound {}", what);
  return format_reason("an exception unwound {} after this error: {}", what,
                       detail::newest_error.message.data());
}

}  // namespace landfall
