#pragma once

#include <filesystem>

namespace landfall {

/// Whether a file in that folder could not grow, for lack of room or of quota.
bool is_disk_full(const std::filesystem::path& folder);

}  // namespace landfall
