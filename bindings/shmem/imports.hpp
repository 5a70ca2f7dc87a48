// The calls that the program and its libraries make to the C library. A replacement that this
// library exported would miss a program that loads it late, and MPI would patch that in place of
// the C library's function to keep its registered memory right.
#pragma once

#include <cstdint>
#include <functional>
#include <string_view>

namespace landfall::shmem {

/// Where the loader sends calls of the function `name`, or 0.
std::uintptr_t definition_of(std::string_view name);
/// The C library's own function `name`, or 0.
std::uintptr_t c_library_definition_of(std::string_view name);
bool is_defined_by_executable(std::string_view name);

/// Whether `address` lies in an object that comes before this library.
bool was_loaded_earlier(std::uintptr_t address);

/// Whether anything that is loaded, other than Landfall, has a reference to `name` that leads to an
/// address which `counts`.
bool is_imported(std::string_view name, const std::function<bool(std::uintptr_t)>& counts);

/// Sends the calls of `name` in all that is loaded to `replacement`, unless somebody else has done
/// the like. This library's own stay as they are.
void redirect(std::string_view name, std::uintptr_t replacement);
/// The same for the one object that holds `code`.
void redirect_in(const void* code, std::string_view name, std::uintptr_t replacement);

}  // namespace landfall::shmem
