# The next run read the piped input of the last one again

**Found by** an independent tester (a model), part: operator.

**How it showed.** Three runs in turn shared one pipe, and each read its own line. With `--max-restarts` all ran with the
first line.

**Cause.** The launcher peeks at 4 KiB, and took them from the pipe only once rank 0 had read them all.

**Fix.** At an attempt's end it takes the part that rank 0 has read.

**Cost.** At the end of an attempt, an `ioctl` and a read of at most 4 KiB.

**Test.** `restart.checkpoints.Input`, `test_that_rank_0_has_read_is_gone_for_the_next_run`.
