#pragma once

#include <cstdint>

// A job without a name is also known by its standard input, which mpirun, srun and --hosts pass on
// through a pipe. These calls look at the input of the launcher's rank 0, and take nothing from it.

namespace landfall {

/// Of a whole file, or of what waited in a pipe at the first call. 0 if that is nothing, and on
/// other ranks. An input that cannot be known gets a random number, so that it matches no other.
std::uint64_t hash_standard_input();

/// Whether the process may have read input that the hash does not cover.
bool has_read_unknown_input();

/// Whether it may have read anything from a pipe or socket.
bool has_read_stream();

/// The inode of the pipe that the process began with, or 0.
std::uint64_t input_pipe();

}  // namespace landfall
