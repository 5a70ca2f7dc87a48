# A signal between a program's two jobs stranded its run

**Found by** an independent tester (a model).

**How it showed.** The program skipped the first job, and the second was refused, since the first had not finished.

**Cause.** It came with the fix of [death-after-leaving-counts-as-finished](death-after-leaving-counts-as-finished.md). A launcher cannot tell a program that writes its results from one that prepares its next job.

**Fix.** The launcher writes `killed`, and not `failed`. That lets the job go on, and holds up no other.

**Cost.** None.

**Test.** `restart.ends.Faults`, `test_a_job_that_was_killed_after_leaving_does_not_hold_up_the_next`.
