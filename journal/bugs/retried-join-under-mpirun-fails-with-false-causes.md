# A second try of `Job()` under mpirun or srun fails with false causes

**Found by** an independent tester (a model), part: the launcher's fixes.

**How it showed.** After a start-up had timed out, further tries failed though all ranks were there, and blamed the order of MPI's
start, or once another version. 0.4.0 has it too.

**Cause.** By reading: the fence that timed out stays open, so fences and values of different tries pair up.

**Fix.** Each value carries the number of its gather, so that one of another try is not read as this one's. Once a gather has failed in a
process, its start-up errors say that the ranks are out of step after a second try, and name `LANDFALL_STARTUP_TIMEOUT`.

**Considered and not built.** To refuse, [as under mpiexec](retried-join-under-mpiexec-reads-other-round.md). PMIx cannot withdraw a fence, so a second
try may still fail. But with rank 1 late by 5.2 to 7 s and a timeout of 3 s, all 21 runs formed a job on a later try.

**Cost.** None.

**Test.** `launch.other_launchers.OpenMpi`, `test_a_second_try_that_fails_names_the_first`.
