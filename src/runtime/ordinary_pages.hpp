#pragma once

#include "shm/node_memory.hpp"

namespace landfall {

/// Whether a copy of so much `traffic` would cost more than the lanes' system calls, or take too
/// much memory.
bool is_worth_lending(const Traffic& traffic, Use use);

/// Whether the memory at both ends of these `addresses` is this process's alone, backed by no file
/// or device, and allows the `use`. A fault on any other may take as long as a disk does.
bool is_plain_memory(const Extent& addresses, Use use);

/// Takes the page faults of that use in the calling thread, and changes no byte. A bad address
/// raises SIGSEGV here, as the program's own access would.
void fault_in_pages(const Extent& addresses, Use use);

}  // namespace landfall
