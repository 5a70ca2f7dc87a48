# Under mpiexec, a failure that a rank first noticed after a recovery gave status 1

**Found by** a developer (a model), by reading, and then shown on real processes.

**How it showed.** A Job's engine was killed. The ranks did their work in a second Job, left it, and only then destroyed the first. `mpiexec`
ended them all, with status 1.

**Cause.** A failure is reported when a call notices it, so [an old one](mpiexec-kills-recovered-beside-open-job.md) passed for a new one.

**Fix.** As a rank leaves a job in good order, it notes which of its other jobs have already halted. Their reports mark no failure.

**Cost.** Under `mpiexec`, a small record for each job, and a lock as a job joins, leaves or fails.

**Test.** `launch.other_launchers.Mpich`, `test_a_failure_that_is_noticed_late_counts_only_if_it_came_after_the_recovery`.
