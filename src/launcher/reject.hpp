#pragma once

#include <fmt/format.h>

#include "landfall/error.hpp"

namespace landfall {

/// For bad input, which makes the launcher exit with 2.
template <class... Arguments>
[[noreturn]] void reject(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  throw Error(Code::invalid_argument, fmt::format(format, std::forward<Arguments>(arguments)...));
}

}  // namespace landfall
