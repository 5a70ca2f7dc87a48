#pragma once

#include <string>
#include <string_view>

// The ranks of a node say nearly the same at start-up, and every node gets what all have said.
// Compressed, a node's share is little more than one rank's.

namespace landfall {

std::string compress(std::string_view bytes);
/// Throws Error(Code::startup) unless compress() has made the bytes.
std::string expand(std::string_view bytes);

}  // namespace landfall
