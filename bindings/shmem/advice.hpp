// MADV_DONTNEED gives private pages their first contents back, but leaves shared ones as they are.
#pragma once

namespace landfall::shmem {

/// From now on, that advice does to the static variables what it did before they moved. Where the
/// library is linked, each object has been seen to as it was loaded.
void follow_advice();

}  // namespace landfall::shmem
