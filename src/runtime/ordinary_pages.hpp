#pragma once

#include "shm/node_memory.hpp"

namespace landfall {

/// Whether a copy of so much `traffic` would cost more than the lanes' system calls, or take too
/// much memory.
bool is_worth_lending(Borrower borrower, const Traffic& traffic);

/// Whether the kernel can make that `use` of the pages at both ends of these `addresses`. It cannot
/// reach a device's memory, or a page that a signal handler must first unprotect.
bool is_plain_memory(const Extent& addresses, Use use);

/// Takes the page faults of that use in the calling thread, and changes no byte. A bad address
/// raises SIGSEGV here, as the program's own access would.
void fault_in_pages(const Extent& addresses, Use use);

}  // namespace landfall
