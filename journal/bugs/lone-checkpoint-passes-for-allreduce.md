# A checkpoint on one rank passed for the others' `allreduce`

**Found by** an independent tester (a model), part: the core under faults.

**How it showed.** The maximum of 7 came back as a hash, without an error.

**Cause.** The checkpoint's first step was an ordinary reduction.

**Fix.** A vote of its own for each call: see [that entry](checkpoint-passes-for-another-call.md).

**Cost.** One more vote in each call.

**Test.** `restart.checkpoints.Calls`, `test_calls_that_differ_are_refused_on_all_ranks_and_leave_them_in_step`.
