#pragma once

#include "base/extent.hpp"

namespace landfall {

enum class PageState : std::uint8_t {
  anonymous,  ///< It is there, and belongs to no file.
  unshared,   ///< Nor is it the page of zeroes, or shared with a child.
};

/// False too if Linux cannot be asked.
bool all_pages_are(const Extent& addresses, PageState state);

}  // namespace landfall
