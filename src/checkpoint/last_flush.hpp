// Flushes the C streams of a process whose threads may be writing to them.
#pragma once

namespace landfall::shmem {

void flush_streams();

/// Also leaves each stream locked by the caller, so that no other thread writes to it again.
void flush_and_keep_streams();

}  // namespace landfall::shmem
