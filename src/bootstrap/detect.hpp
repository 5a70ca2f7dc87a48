#pragma once

#include <memory>

#include "landfall/bootstrap.hpp"

namespace landfall {

/// The bootstrap for whatever started this process: `landfall run`, a PMIx launcher, or nothing.
/// Throws Error(Code::startup) under a launcher that it cannot talk to.
std::unique_ptr<Bootstrap> detect_bootstrap();

}  // namespace landfall
