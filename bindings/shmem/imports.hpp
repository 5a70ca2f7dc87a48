// The calls that the program and its libraries make to the C library. A replacement that this
// library exported would miss a program that loads it late, and MPI would patch that in place of
// the C library's function to keep its registered memory right.
#pragma once

#include <cstdint>
#include <string_view>

namespace landfall::shmem {

/// Where the loader sends calls of the function `name`, or 0.
std::uintptr_t definition_of(std::string_view name);

/// Whether anything that is loaded, other than Landfall, may call `name`.
bool is_imported(std::string_view name);

enum class Callers : std::uint8_t { executable, all_loaded };

/// Sends their calls of `name` to `replacement`, unless somebody else has done the like. This
/// library's own stay as they are.
void redirect(std::string_view name, std::uintptr_t replacement, Callers callers);

}  // namespace landfall::shmem
