# A hook's exception made `reallocate_bytes` throw after it had moved the block

**Found by** an independent tester (a model), part: fixes to the core.

**How it showed.** The call threw, and the old pointers showed other bytes.

**Cause.** Around the last vote only the library's own errors were caught.

**Fix.** A hook's exception is caught there too. It has aborted the job, which the next call reports.

**Cost.** That exception's own text is lost.

**Test.** `AHookThatThrowsAfterTheMoveLeavesTheBlockWhereTheResultSays` in `tests/system/resize_test.cpp`.
