// __cxa_finalize passes over the handlers of on_exit. So this library exports an on_exit that gives
// each a twin in the same place of the list, which __cxa_finalize does run.
#pragma once

namespace landfall::shmem {

using ExitHandler = void (*)(int status, void* argument);

/// Sends the calls of the object that holds `code` here, even if the C library comes first.
void follow_on_exit_in(const void* code);

/// As on_exit, but run_exit_handlers() leaves it on the list.
void on_exit_only(ExitHandler handler);

/// False if the program may have handlers that run_exit_handlers() would leave out.
bool can_run_exit_handlers();
/// Runs the exit handlers and destructors in their order.
void run_exit_handlers(int status);

}  // namespace landfall::shmem
