# A long ensemble ended the launcher

**Found by** an independent tester (a model), part: restarts.

**How it showed** About 2,045 jobs of 16 ranks in turn, each with a checkpoint, or 60 under `ulimit -v` of 8
GB.

**Cause** The threads that free a replaced checkpoint were joined only at the attempt's end, and kept their
stacks until then.

**Fix** Those that are done are joined at each confirmation.

**Cost** None.

**Test** `restart.checkpoints.Memory`: `test_the_launcher_does_not_grow_with_the_number_of_jobs`.
