#pragma once

#include "landfall/job.hpp"  // IWYU pragma: export
