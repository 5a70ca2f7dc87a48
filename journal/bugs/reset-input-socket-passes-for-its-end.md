# An error on the standard input reached rank 0 as its end

**Found by** an independent tester (a model), part: operator.

**How it showed.** The input was a TCP connection, whose server was reset half way. With `--max-restarts` the job gave the
total of half the input, and status 0.

**Cause.** The launcher took a failed read for one of 0 bytes, and closed rank 0's pipe.

**Fix.** The job fails with the error, and the pipe stays open.

**Cost.** Rank 0 need not have wanted more: the launcher reads on once it has read all so far.

**Test.** `restart.checkpoints.Input`, `test_that_breaks_off_is_not_taken_for_ended`.
