# `Job::abort` on a rank without memory ended the process with SIGABRT

**Found by** an independent tester (a model), part: the core's fixes.

**How it showed.** With a full heap under `RLIMIT_AS`, `abort` did not return. The other ranks got the right error.

**Cause.** Its report to the launcher allocates, and only a call that throws freed [the reserve](one-sided-call-without-memory-hangs-job.md).

**Fix.** Every report frees it first.

**Cost.** None.

**Test.** `system.FullHeap`, `InAnAbort`.
