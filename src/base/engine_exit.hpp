#pragma once

namespace landfall {

/// How an engine exits after a failed job. If all of a node's ranks are stopped, nobody else can
/// tell the launcher.
inline constexpr int kEngineSawFailure = 113;
/// The same in every version.
inline constexpr int kEngineOfOtherVersion = 2;

}  // namespace landfall
