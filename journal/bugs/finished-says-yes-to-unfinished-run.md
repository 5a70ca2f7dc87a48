# `landfall finished` exited with 0 where it had found nothing

**Found by** an independent tester (a model).

**How it showed.** It did so for a missing folder, for a job's own, and for a run that had failed before its first checkpoint.

**Cause.** It looked only for unfinished runs that had checkpoints.

**Fix.** It needs a job, and every job must be marked as finished. One that found no checkpoint and made none now gets that mark too.

**Cost.** None.

**Test.** `restart.ends.Scripts`, `test_a_folder_tells_whether_its_runs_have_finished`.
