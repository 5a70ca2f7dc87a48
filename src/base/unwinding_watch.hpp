#pragma once

#include <functional>

namespace landfall {

/// Call while an exception unwinds this thread. The result tells any thread whether it still does.
std::function<bool()> watch_unwinding();

}  // namespace landfall
