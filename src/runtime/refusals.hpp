#pragma once

#include <string>

#include "shm/segment.hpp"

namespace landfall {

/// What to add to the `cause` of a silence, if this node's own kernel has been refusing its
/// datagrams. Other nodes cannot tell that from a cut. Otherwise empty.
std::string explain_refusals(const Cause& cause, const Segment& segment);

}  // namespace landfall
