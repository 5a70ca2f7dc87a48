# A rank's helper that exited with 113 ended a healthy job

**Found by** an independent tester (a model), part: the operator's tools.

**How it showed**. A background helper exited with 113. After the grace the healthy ranks were killed, with
"rank 0 did not exit".

**Cause**. The launcher took that status from any orphan for an engine's word that the job had failed.

**Fix**. It reads the orphan's name before it reaps it, and heeds only an engine.

**Cost**. None.

**Test**. `launch.one_machine.Failures` (`test_a_helper_is_not_taken_for_an_engine`).
