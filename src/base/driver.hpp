#pragma once

#include <cstdint>

namespace landfall {

/// Whose threads and sockets move a step's blocks between nodes.
enum class Driver : std::uint8_t { automatic, lanes, ranks };

}  // namespace landfall
