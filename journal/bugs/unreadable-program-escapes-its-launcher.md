# A program that its user may only execute escaped its launcher

**Found by** an independent tester (a model).

**How it showed.** Behind a script and with `hidepid=2`, an old rank ran beside the restart, and overwrote the result. Without `hidepid`, a stopped MPI rank hung its job.

**Cause.** The launcher found a script's program only through `/proc`, where Linux hides such a process, or at least its sockets.

**Fix.** The launcher keeps a pidfd of each joining process that `/proc` does not show, and counts it as a child. If no process of a rank shows MPI's socket, the first that is unreadable is its program.

**Not covered.** With `hidepid=2`, a hidden process that joins no job stays unknown, and a hidden rank's pause shows only by its silence.

**Cost.** None.

**Test.** `launch.other_users.HiddenPrograms` and `restart.mpi_endings.UnreadablePrograms`.
