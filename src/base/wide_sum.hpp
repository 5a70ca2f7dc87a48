#pragma once

#include "base/bytes.hpp"
#include "landfall/types.hpp"

// A wide sum adds floating-point numbers in such a way that their order does not matter. Votes add
// in an order that follows the nodes, and a result must not.
//
// Each term is cut at fixed powers of two into digits, which are added as integers. Only the
// highest three places that any term has are kept. That is at least 97 bits of the largest term.

namespace landfall {

inline constexpr std::size_t kWideSumBytes = 32;
inline constexpr int kMostTermsOfAWideSum = 1 << 14;

// `type` is f32 or f64. Nothing need be aligned.

/// Makes a sum of one term from each of the `values`. Returns the part of `room` that they take.
std::span<std::byte> widen(Bytes values, Scalar type, std::span<std::byte> room);
void add_wide_sums(std::byte* totals, Bytes more);
/// Rounds each to nearest.
void narrow(Bytes sums, Scalar type, std::byte* values);

}  // namespace landfall
