#pragma once

#include <span>

#include "runtime/census.hpp"
#include "shm/job_map.hpp"

namespace landfall {

/// The largest heap that a rank asks for, or else the most that suits every machine. Throws if the
/// heaps do not fit.
std::uint64_t choose_heap_bytes(const Census& census, std::span<const Place> places,
                                std::span<const int> node_sizes);

}  // namespace landfall
