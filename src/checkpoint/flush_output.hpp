#pragma once

namespace landfall {

/// Hands the kernel what the program has buffered in C streams, numbered Fortran units, std::cout
/// and std::clog. A restart does not repeat the steps that wrote it.
void flush_output();

}  // namespace landfall
