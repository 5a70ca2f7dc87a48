# A job that was spawned after its parent had left its own erased the parent's timeline

**Found by** an independent tester (a model), part: the operator's tools.

**How it showed.** Under Open MPI a program destroyed its `Job`, and started a second stage with `MPI_Comm_spawn`. The file held only that stage.

**Cause.** [The lock that shows a file to be in use](spawned-job-destroys-parents-timeline.md) went with the `Job`.

**Fix.** A program keeps such a lock on the first file until it ends. That also keeps the files that were opened after the first.

**Cost.** With a timeline, a rank holds one more descriptor, also after its job. A run that starts while a program of the last one lives, or a
child that it forked, writes `t.job2.json`.

**Test.** `fit.timeline.Records` (`test_a_job_that_starts_beside_a_program_that_has_left_its_own`).
