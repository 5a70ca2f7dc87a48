#pragma once

#include "base/bytes.hpp"
#include "landfall/types.hpp"

namespace landfall {

constexpr bool is_complex(Scalar type) { return type >= Scalar::complex_f32; }
constexpr bool is_located(Scalar type) { return type > Scalar::f64 && !is_complex(type); }

std::size_t size_of(Scalar type);

/// Combines `next` into `total`, element by element. Both have the same size, and any alignment.
void reduce_into(std::byte* total, Bytes next, Scalar type, Reduction reduction);

}  // namespace landfall
