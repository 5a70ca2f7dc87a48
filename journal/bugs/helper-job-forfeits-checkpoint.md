# After a nested Job, the outer Job's checkpoints were refused

**Found by** an independent tester (a model), part: restarts.

**How it showed** A second Job came and went inside the first. After a killed rank, each restore gave "a later
Job made it".

**Cause** The launcher filed a checkpoint under the Job that had joined last, and ordered checkpoints by that
Job first.

**Fix** A request names its Job. Checkpoints are ordered by one sequence over all Jobs of an attempt: the
ranks ask their launchers for the newest number, and agree on the highest.

**Cost** One round trip to the launcher in each checkpoint. The launcher still keeps one checkpoint, so if the
inner Job made the last, the outer gets `mismatch`.

**Test** `restart.checkpoints.Owners`: `test_a_job_keeps_its_checkpoint_after_a_helper_job`.
