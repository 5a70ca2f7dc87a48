# The example that queues itself ran a finished job twice

**Found by** an independent tester (a model).

**How it showed.** Slurm's warning came as the model wrote its results. It exited with 0, was queued again, and wrote them twice.

**Cause.** It came with the fix of [until-done-stops-before-done](until-done-stops-before-done.md). Every signal counted, also one after leaving.

**Fix.** The script asks the folder before it sends the signal.

**Cost.** A stalled disk delays the signal by up to 10 s.

**Test.** `launch.until_done.Requeues`, `test_one_that_had_left_by_then_does_not_run_again`.
