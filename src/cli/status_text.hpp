#pragma once

#include "cli/status_json.hpp"

namespace landfall {

/// Prints what describe_job() gives, in about a screen for a job of any size.
void print_job(const StatusJson& job);

}  // namespace landfall
