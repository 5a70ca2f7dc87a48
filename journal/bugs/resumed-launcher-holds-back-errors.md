# After a suspension, one silent launcher held back all errors for 6 s

**Found by** an independent tester (a model).

**How it showed.** A whole job was suspended and resumed. If a machine did not wake, or an idle spare was silent, the next error came up to 6 s late.

**Cause.** A launcher that wakes [holds back its ranks' errors](woken-machine-appends-stale-output.md) until it knows that it was not replaced, and wanted to hear every other launcher for that.

**Fix.** It is enough that the rest lack the votes for a restart. Any restart then had the vote of one that it hears, which would tell of it.

**Cost.** None. A launcher that hears too few still waits, since it may have been replaced.

**Test.** `restart.leavers.Sleepers`.

**Second fix.** A launcher that was paused again just after it woke held back its ranks' errors for all of that pause, since its hold had no end. The hold now ends 1 s after the launcher's lease.
That second begins anew if the rank was paused too. The test is `unit.AnswerBoard`.

**Its cost.** Such ranks flush their output even if they have been replaced, as they already do if their launcher does not wake at all.

**What is left.** Their errors can still wait for `--silence` and 1 s. A shorter lease would let a replaced rank flush beside a launcher that is only slow.
