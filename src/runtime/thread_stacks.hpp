#pragma once

namespace landfall {

/// glibc takes a thread's copy of the program's thread-local data out of its stack, and may leave
/// it a few KiB. Only then does this raise the process's default, which the library's threads take.
void leave_room_in_thread_stacks();

}  // namespace landfall
