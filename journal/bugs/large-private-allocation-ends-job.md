# One thread's allocation of many gibibytes ended a healthy job

**Found by** an independent tester (a model), part: collectives.

**How it showed.** While it lasted, over 5 s, another thread ended a step or made a team. The peers blamed a
dead link.

**Cause.** The allocation held the memory's lock while it took its pages. The other thread waited for that
under the rank's lock, so nobody read the socket.

**Fix.** The allocation claims its place first, and takes the pages that lie wholly inside it without the
lock. Only the two slices of 64 KiB at its ends, which it may share, are taken under it.

**Cost.** None. Giving pages back still holds the lock. That no longer ends a
job ([slow-hook-or-handler-ends-job](slow-hook-or-handler-ends-job.md)).

**Test.** `Limits.ALargePrivateAllocationHoldsUpNoOtherThread` in `tests/system/`.
