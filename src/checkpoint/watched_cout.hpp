#pragma once

// After sync_with_stdio(false), only the state of std::cout tells of a write that failed, and
// programs also set that to mute it. So its buffer is made to remember failures.

namespace landfall {

/// Does nothing to a stream that goes through C's, or to a buffer of the program's own.
void watch_cout();

/// The errno of a write that std::cout or std::wcout has lost, or 0. It is 0 too once the program
/// has cleared the stream's state.
int lost_cout_error();

}  // namespace landfall
