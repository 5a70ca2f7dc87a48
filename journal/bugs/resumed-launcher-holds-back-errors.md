# After a suspension, one silent launcher held back all errors for 6 s

**Found by** an independent tester (a model).

**How it showed.** A whole job was suspended and resumed. If a machine did not wake, or an idle spare was silent, the next error came up to 6 s late.

**Cause.** A launcher that wakes [holds back its ranks' errors](woken-machine-appends-stale-output.md) until it knows that it was not replaced, and wanted to hear every other launcher for that.

**Fix.** It is enough that the rest lack the votes for a restart. Any restart then had the vote of one that it hears, which would tell of it.

**Cost.** None. A launcher that hears too few still waits, since it may have been replaced.

**Test.** `restart.leavers.Sleepers`.

**Also open.** A launcher that is paused again just after it wakes holds back its ranks' errors for as long. 0.5.0 does not. No test shows it.

**Tried and undone.** Ending the hold 1 s after the launcher's lease bounds the delay. But the ranks of a replaced machine then get their error and flush stale output, which is worse than a late error.
