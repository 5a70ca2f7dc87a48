#pragma once

namespace landfall::shmem {

/// From now on, this process's mprotect of a static variable waits for a peer's access under way.
void order_mprotect_with_peers();

}  // namespace landfall::shmem
