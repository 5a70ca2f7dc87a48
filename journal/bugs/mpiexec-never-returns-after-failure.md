# Under MPICH's mpiexec, a failed job with a stuck rank never ended

**Found by** an independent tester (a model), part: the operator's tools.

**How it showed**. One rank was stopped. The others exited with their error, and `mpiexec` waited for ever.

**Cause**. The library sent PMI's `finalize` at every exit, and `mpiexec` ends the others only for a rank that
has not sent it.

**Fix**. It is not sent if a job is still open, and the rank has had an error or exits with a status other
than 0. A rank that had an error waits at its exit, so that the others can get theirs: 2 s if it is at fault,
and else 3 s. If it then exits with 0, it sends PMI's `abort` with status 1.

**Tried and failed**. Leaving `finalize` out whenever a job was open: if a rank exited with 0 without leaving,
MPICH 5 killed the others and returned 0.

**Cost**. Survivors under `mpiexec` are now ended soon, as the manual always said. MPICH 4.0 may then give 9
for the rank's own status, as it does for MPI programs. The library can no longer be unloaded, since it has an
exit handler.

**Test**. `launch.other_launchers.Mpich` (`test_a_failure_ends_the_ranks_that_are_stuck`).
