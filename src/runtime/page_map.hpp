#pragma once

#include "base/extent.hpp"
#include "base/fd.hpp"

namespace landfall {

enum class PageState : std::uint8_t {
  anonymous,  ///< It is there, and belongs to no file.
  unshared,   ///< Nor is it the page of zeroes, or shared with a child.
};

Fd open_page_map();
/// False too if Linux cannot be asked.
bool all_pages_are(const Fd& page_map, const Extent& addresses, PageState state);

}  // namespace landfall
