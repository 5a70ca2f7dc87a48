# Under mpiexec, a program that had recovered with a second job was killed as it wrote its result

**Found by** an independent tester (a model), part: the operator's tools.

**How it showed.** The first Job was aborted, and the second succeeded. 3 s after the first rank had returned 0, MPICH's
`mpiexec` killed the others, and exited with 1. No release had this.

**Cause.** A failed job is never left, so it counted as open for good, and the next join did not clear the mark of failure.
At its exit a rank with that mark ends the others.

**Fix.** The report of a failure closes its job.

**Cost.** Reading the change shows none.

**Test.** `launch.other_launchers.Mpich`, `test_a_program_that_recovers_with_a_second_job_succeeds`.
