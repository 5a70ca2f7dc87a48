# A slow claim drops the last checkpoint

**Found by** an independent tester (a model).

**How it showed.** With syncs of 0.4 s, a job of four nodes restarted from memory, confirmed step 30 and left. The disk kept step 10.

**Cause.** At the end, the other nodes waited only 1 s for node 0's claim.

**Fix.** A restart from memory now waits for the claim, as a first checkpoint does. If the ranks have gone on without it, they tell their writers, which then wait for `--grace`.

**Cost.** A stalled disk delays a restart by `--silence`.

**Test.** `restart.disk_writers.Waits`.
