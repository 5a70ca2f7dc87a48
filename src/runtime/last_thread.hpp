#pragma once

namespace landfall {

/// A process exits when its last thread ends, which the library's must not prevent. So each of them
/// calls this several times a second.
void exit_if_the_program_has_ended();

}  // namespace landfall
