# A hook that threw during `~Job` called `terminate`

**Found by** an independent tester (a model), part: collectives.

**How it showed.** A `while_waiting` hook threw its own exception while the destructor waited for the other
ranks.

**Cause.** `~Job` and `~Allocation` caught only `Error`, and `~Plan` only `std::exception`.

**Fix.** All three catch everything. The job is aborted, as the manual says of a hook that throws.

**Cost.** None.

**Test.** `Endings.AHookThatThrowsInADestructorAbortsTheJob` in `tests/system/`, for the job and the plan.
