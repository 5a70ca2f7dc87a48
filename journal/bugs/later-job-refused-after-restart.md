# A job after the restored one was refused, if its like had come before

**Found by** an independent tester (a model), part: operator.

**How it showed** In `model 1; tidy; model 2; tidy`, with finished work skipped and a rank of model 2 killed,
the last `tidy` got "a later Job made it".

**Cause** A Job counted as later only if its own command line had run more often than before the checkpoint.
The skipped `tidy` made the counts equal.

**Fix** A Job of another command line is also later once the checkpoint's own Job has run in this attempt.

**Cost** None.

**Test** `restart.checkpoints.Owners`:
`test_a_job_after_the_restored_one_gets_none_though_its_like_came_before`.
