#pragma once

#include <nlohmann/json_fwd.hpp>

#include "status/report.hpp"

namespace landfall {

using StatusJson = nlohmann::ordered_json;

/// All that `landfall status` says of one job. docs/status.md lists the fields.
StatusJson describe_job(const std::string& id, const JobReport& job);

}  // namespace landfall
