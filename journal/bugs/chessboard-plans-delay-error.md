# Comparing two interleaved plans held up the error of a crash

**Found by** an independent tester (a model), part: fixes to the core.

**How it showed.** While plans on the two colours of a 14,000 × 14,000 grid were released, another thread got its
error 12.8 s after the crash.

**Cause.** The elements of both are listed and sorted under the rank's lock, which a waiter needs in order to throw.

**Fix.** The comparison ends once the node has halted. From then on no step touches memory, so its result does not matter.

**Cost.** None. Without a fault it takes as long as before.

**Test.** `system.HeldUp.ByAComparison`.
