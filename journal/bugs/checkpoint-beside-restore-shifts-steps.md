# After a checkpoint met a restore, ranks stayed one step apart

**Found by** an independent tester (a model), part: the core under faults.

**How it showed.** Both calls gave `mismatch`, but later reductions succeeded with another step's values.

**Cause.** The two calls began with the same step, and only the saver answered the mismatch with a further one.

**Fix.** A vote of its own for each call: see [that entry](checkpoint-passes-for-another-call.md).

**Cost.** One more vote in each call.

**Test.** `restart.checkpoints.Calls`, `test_calls_that_differ_are_refused_on_all_ranks_and_leave_them_in_step`.
