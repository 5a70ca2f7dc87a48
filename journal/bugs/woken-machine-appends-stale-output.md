# A machine that woke after it was replaced flushed old lines

**Found by** an independent tester (a model).

**How it showed.** Its rank got its error and exited, which flushed its buffer into the middle of the new attempt's file.

**Cause.** A replaced attempt ended like any other, and the rank learnt of the failure before its launcher learnt of the new attempt.

**Fix.** The launcher keeps a lease on the ranks' board. After a pause that has let it lapse, no rank gets its error until the launcher has heard the others afresh.
If it has been replaced, or may have been, it kills all that the ranks have started.

**Second fix.** The lease ran on the monotonic clock, which stands still while a machine is suspended. It now runs on `CLOCK_BOOTTIME`.

**What no fix can prevent.** A rank that was paused just before a `write` of its own makes it as it wakes. No process can be sure to run before it, so only the file server could refuse that.
If a hypervisor stops every clock, the machine is in the state in which it was paused until the next packet comes. So its ranks do what they would have done without the pause, which is the same case.

**Cost.** After such a pause an error may come up to 6 s later. One comes 1 s later while the launcher alone is paused.

**Closed.** Since files are [registered](../output-at-checkpoints.md#fencing), it cannot write to one that it has open. A file that it opens anew cannot be protected. It is [a rule of the manual](../../docs/output.md#a-machine-that-was-replaced).

**Test.** `restart.attempts.WokenRanks`, `restart.leavers.Sleepers` and `restart.registered.Replacements`.
