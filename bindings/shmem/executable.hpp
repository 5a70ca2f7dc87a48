// Where the executable keeps its variables and constants.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "base/extent.hpp"

namespace landfall::shmem {

/// The addresses of its writable variables, in order. What the loader makes read-only is left out.
std::span<const Extent> variables();
bool is_variable(const void* address, std::size_t bytes);

/// Whether the bytes are read-only as they come from the executable's file, and so the same in
/// every process that runs it. Constants that the loader fills with addresses are not.
bool is_constant(const void* address, std::size_t bytes);

/// From its build id, or else from its code and constants.
std::uint64_t executable_identity();

}  // namespace landfall::shmem
