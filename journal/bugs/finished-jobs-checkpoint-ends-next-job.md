# The loss of a skipped job's checkpoint ended the next job

**Found by** an independent tester (a model), part: operator.

**How it showed.** A script skipped its finished spin-up after a restart, and its model had no checkpoint yet. Two
machines were lost, with a full recovery between. The job failed with "the checkpoint of step 7 is lost".

**Cause.** Nobody restored the spin-up's checkpoint, so its lost copy was never made again. Yet every plan still
needed all its pieces.

**Fix.** Once a script has been seen to skip the checkpoint's job, no Job can have that checkpoint, and plans no
longer need it. That its job has merely finished is not enough: a script that skips nothing asks for it again, and
should wait for holders that are cut off.

**Cost.** None.

**Test.** `restart.runs.Troubles`, `test_the_checkpoint_of_a_job_that_is_skipped_may_be_lost`.
