# On a copied disk, the second launcher took the original's vote

**Found by** an independent tester (a model).

**How it showed.** Two attempts ran at once.

**Cause.** The first launcher refused the vote, but had already copied it to `/dev/shm`, which the next trusts.

**Fix.** A refused vote is erased.

**Cost.** None.

**Test.** `restart.traces.Crashes`.
