#pragma once

#include "base/bytes.hpp"
#include "landfall/types.hpp"

namespace landfall {

std::size_t size_of(Scalar type);

/// Combines `next` into `total`, element by element. Both have the same size, and any alignment.
void reduce_into(std::byte* total, Bytes next, Scalar type, Reduction reduction);

}  // namespace landfall
