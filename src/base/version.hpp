#pragma once

#include <string>
#include <string_view>

// All parts of a job must have one version, since nothing that passes between them is stable.

namespace landfall {

/// Such as "0.4.1".
std::string_view own_version();

/// "`other` has version 0.5.0 of Landfall, but `self` has 0.4.1. ..." An empty `version` is one
/// from before parts told each other.
std::string describe_other_version(std::string_view other, std::string_view version,
                                   std::string_view self);

}  // namespace landfall
