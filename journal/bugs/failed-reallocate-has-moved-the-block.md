# `reallocate_bytes` threw after it had moved the block

**Found by** an independent tester (a model), part: the core under faults.

**How it showed.** A rank was killed while the others moved their blocks. Their calls threw, and the data at
the old pointers, which the manual calls unchanged, was shifted.

**Cause.** The call's last vote, which keeps puts away until all have moved, came after the point of no
return, and its error reached the caller.

**Fix.** The vote before the move decides the call, alike on all survivors. If the job ends during the last
one, nothing can be put any more, so the call succeeds and the next one fails.

**Tried and failed.** Only considered: moving the block back. A call that shrinks it has zeroed bytes by then.

**Cost.** None.

**Test.** `Limits.AResizeThatTheJobsEndOvertakesIsDoneOrChangesNothing` in `tests/system/`.
