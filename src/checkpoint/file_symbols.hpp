#pragma once

#include <link.h>

#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <string_view>

namespace landfall {

/// Where the functions with these names lie in a loaded object, also those that it does not export.
/// It reads the object's file, and gives none if that has been replaced.
std::multimap<std::string, std::uintptr_t> functions_in_file(
    const dl_phdr_info& object, std::span<const std::string_view> names);

}  // namespace landfall
