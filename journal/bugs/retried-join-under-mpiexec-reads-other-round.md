# A second try of `Job()` under mpiexec read another round's answers

**Found by** an independent tester (a model), part: clients.

**How it showed.** After a start-up had timed out, further tries failed with false causes, such as another version. 0.4.0 had it too.

**Cause.** PMI has no way out of a barrier. The next try entered it a second time, which opened it early, and its answer shifted all others.

**Fix.** After a timeout, the process's further joins through PMI are refused, with that reason.

**Cost.** Under `mpiexec`, a process whose start-up has timed out cannot join through PMI again.

**Test.** `launch.other_launchers.Mpich`, `test_a_start_that_has_timed_out_cannot_be_tried_again`.
