#pragma once

#include "landfall/grid.hpp"  // IWYU pragma: export
#include "landfall/job.hpp"   // IWYU pragma: export
