#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "landfall/job.hpp"

// The types and shapes of a rank's arrays, which follow them in its image.

namespace landfall {

std::vector<std::uint64_t> encode_forms(std::span<const ArrayForm> forms);

/// How an array would get other values than were saved, or nothing. Either side may have no forms.
std::string describe_other_form(std::span<const std::uint64_t> saved,
                                std::span<const ArrayForm> forms);

}  // namespace landfall
