// A forked child must not share the static variables with its parent, so it gets a snapshot.
#pragma once

#include <mutex>

namespace landfall::shmem {

/// No thread forks while another holds it. Its holder must allocate nothing, since the fork
/// handlers of an allocator may have taken their locks.
std::mutex& fork_mutex();

}  // namespace landfall::shmem
