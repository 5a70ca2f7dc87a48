#pragma once

#include <span>

#include "base/extent.hpp"
#include "base/fd.hpp"

namespace landfall {

enum class PageState : std::uint8_t {
  anonymous,  ///< It is there, and belongs to no file.
  unshared,   ///< Nor is it the page of zeroes, or shared with a child.
};

Fd open_page_map();
/// `stretches` go by rising start. False too if Linux cannot be asked.
bool all_pages_are(const Fd& page_map, std::span<const Extent> stretches, PageState state);
/// How many pages in a row take about as long.
std::uint64_t pages_to_ask(std::span<const Extent> stretches);

}  // namespace landfall
