#pragma once

#include "shm/node_memory.hpp"

namespace landfall {

/// Whether a store to the `written` addresses may show at another of the `read` ones, since both
/// map one part of a file. Also true if Linux does not tell.
bool may_share_pages(const Extent& read, const Extent& written);

}  // namespace landfall
