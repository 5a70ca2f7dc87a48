#pragma once

namespace landfall {

/// The name of each thread of the library or a binding that only helps calls along which have
/// begun. Since it begins none, it hides no deadlock, and does not keep the process alive.
inline constexpr const char* kWatcherThreadName = "landfall-watch";

}  // namespace landfall
