# `with_spare.sbatch` reported a finished job as failed after a SIGUSR1

**Found by** an independent tester (a model), part: the operator's tools.

**How it showed.** After `scancel --signal=USR1` the ranks finished in good order, but the batch job's status was 1.

**Cause.** Slurm signals each task, and the example's task is a shell around the launcher, which died of it.

**Fix.** That shell traps the signals that the launcher passes on.

**Cost.** None to the library. A script that was copied from the example needs the same `trap`.

**Test.** `launch.other_launchers.Slurm`, `test_the_example_with_a_spare_outlives_a_signal_that_its_ranks_handle`.
