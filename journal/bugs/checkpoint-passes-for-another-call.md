# A checkpoint on some ranks passed for another call on the others

**Found by** an independent tester (a model), part: the core under faults, as two finds.

**How it showed.** If only rank 0 made a checkpoint, the others' maximum of 64-bit numbers succeeded with a hash. If it met a
restore with the same step, both got `mismatch`, but stayed one step apart, and later sums were another step's.

**Cause.** The steps of `checkpoint`, `restore` and `saved_sizes` were ordinary reductions. The second form came with
[the fix for a full rank](full-rank-fails-checkpoint-alone.md), which answers a mismatch with a further step.

**Fix.** Each of the three begins with a vote on an operation of its own.

**Cost.** One more vote in each call.

**Test.** `restart.checkpoints.Calls`, `test_calls_that_differ_are_refused_on_all_ranks_and_leave_them_in_step`.
