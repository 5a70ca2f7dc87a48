#pragma once

#include <cstddef>

namespace landfall::shmem {

/// The heap to ask for where LANDFALL_HEAP is unset: SHMEM_SYMMETRIC_SIZE plus the static
/// variables. 0 leaves the choice to the library.
std::size_t wanted_heap_bytes(std::size_t static_bytes);

/// Answers SHMEM_VERSION and SHMEM_INFO.
void print_requested_information();

}  // namespace landfall::shmem
