#pragma once

#include <string>

#include "patch.hpp"

namespace brinewave {

/// Writes a PNG of the sea, seen from a ship's bridge with the highest wave ahead.
void draw_sea(const Patch& patch, const std::string& path);

}  // namespace brinewave
