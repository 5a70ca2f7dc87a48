#pragma once

#include <cstdint>
#include <initializer_list>
#include <map>
#include <string>
#include <string_view>

namespace landfall {

/// Where the functions with these names lie in the program, also those that it does not export.
/// A stripped program has none.
std::multimap<std::string, std::uintptr_t> functions_of_program(
    std::initializer_list<std::string_view> names);

}  // namespace landfall
