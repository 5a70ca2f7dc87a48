#pragma once

namespace landfall {

/// The name of a binding's thread that only helps calls along which have begun. Since it begins
/// none, it does not keep a job from being found in deadlock.
inline constexpr const char* kWatcherThreadName = "landfall-watch";

}  // namespace landfall
