#pragma once

namespace landfall {

/// For a program whose job has a folder, and has ended. Its exit status decides whether the run is
/// finished, so exit(0) becomes exit(1) if the last flush of its streams loses output.
void guard_exit_status();

/// Only tells `landfall run` if this process reaches the end of exit(0), which a pipe would hide.
void watch_exit_status();

}  // namespace landfall
