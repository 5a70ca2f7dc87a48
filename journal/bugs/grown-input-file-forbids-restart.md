# A line added to the launcher's input file ended the job at its next restart

**Found by** an independent tester (a model), part: operator.

**How it showed.** A loop read its cases from a queue, which was thus the launcher's input too. After a new line in the
queue, a killed rank ended the job with three restarts left.

**Cause.** The fix for [a spare's longer input](spare-runs-on-longer-input.md) compared the file's end on the same
launcher too.

**Fix.** A file that this launcher itself had accepted may grow. The file's offset would not tell what rank 0 has read,
since it may rewind, or open `/dev/stdin`. So a spare's longer file is still refused.

**Cost.** After a restart on the same launcher, rank 0 may read lines that the earlier attempt's input did not have.

**Test.** `restart.checkpoints.Input`, `test_may_be_a_file_that_grows_but_not_one_that_is_rewritten`.
