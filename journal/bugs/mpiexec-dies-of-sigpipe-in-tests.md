# A test under MPICH's mpiexec now and then saw no output

**Found by** CI.

**How it showed.** `test_ranks_on_hosts_of_their_own_never_run_alone` found a failed job with an empty log.

**Cause.** MPICH 4's `mpiexec` tells rank 0's proxy that its input has ended. If the ranks have exited by then, it dies of SIGPIPE before it has read their output.
The tests gave it `/dev/null`. On two busy cores that struck 12 of 1,500 runs of the test's command, and 6 of 1,500 with `false` as the program, so Landfall has no part in it.

**Fix.** The tests start `mpiexec` through `tests/mpi/with-open-input`. What they assert is unchanged.

**Cost.** None.

**Test.** The test itself. Its command then printed all three errors in 3,000 of 3,000 runs.
