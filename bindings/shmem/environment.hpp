#pragma once

#include <cstddef>

namespace landfall::shmem {

/// The heap to ask for where LANDFALL_HEAP is unset. 0 leaves the choice to the library.
std::size_t wanted_heap_bytes();

/// Answers SHMEM_VERSION and SHMEM_INFO.
void print_requested_information();

}  // namespace landfall::shmem
