# Among over 1,024 active steps, a call failed without reading the verdict

**Found by** an independent tester (a model), part: the core's fixes.

**How it showed.** With 1,500 started plans and one killed rank, up to 78 plans succeeded on some survivors and failed on others.

**Cause.** [A rank with so many steps](many-persistent-requests-stall-startall.md) skips passes for a moment after each. A call in that moment saw that
the job was over, and not that the verdict had committed its step.

**Fix.** No pass is skipped once the job is over. It came with [the other split among many plans](many-plans-overflow-verdict-and-split-survivors.md).

**Cost.** Ending thousands of steps took quadratic time, which is [fixed](failure-among-many-requests-comes-late.md).

**Test.** `system.CrowdedEnding`, which fails 7 runs in 10 without the fix.
