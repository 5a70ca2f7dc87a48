# Under MPICH's mpiexec, a failed job with a stuck rank never ended

**Found by** an independent tester (a model), part: the operator's tools.

**How it showed**. One rank was stopped. The others exited with their error, and `mpiexec` waited for ever.

**Cause**. The library sent PMI's `finalize` at every exit, and `mpiexec` ends the others only for a rank that
has not sent it.

**Fix**. It is sent only if every job was left in good order. A rank that had an error waits 2 s at its exit,
so that the others can get theirs.

**Cost**. Survivors under `mpiexec` are now ended soon, as the manual always said. Exiting without leaving
ends the other ranks.

**Test**. `launch.other_launchers.Mpich` (`test_a_failure_ends_the_ranks_that_are_stuck`).
`test_gathers_every_length_and_byte` now leaves its job.
