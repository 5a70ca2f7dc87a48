# `reset()` freed the send buffer of a released plan

**Found by** an independent tester (a model) that checked the manual's promises.

**How it showed.** The manual said that `reset()` throws. It freed the buffer, and only the plan's `start()` failed.

**Cause.** Freeing asked what an allreduce asks: whether a step touches the memory now. A released plan reads its send
buffer only later.

**Fix.** Freeing and resizing count those later reads too. At first only the manual had been changed, which is undone.

**Cost.** A program that destroys that buffer before its released plan now aborts, as the manual says.

**Test.** `Misuse.OfAPlanOrOfMemoryInItsRegion` in `tests/system/`.
