# A move, or a later shift, wrote over the timeline

**Found by** an independent tester (a model).

**How it showed.** After a move, `steps.json` had 3 s of a run of 20 s.

**Cause.** The file was named by the count of restarts, which a move leaves as it is. A later shift looked like a new run.

**Fix.** An attempt that uses no restart writes `steps.retryN.json`. With `--checkpoint-dir`, no earlier timeline is written over.

**Cost.** Files pile up over the runs that have a folder.

**Test.** `restart.pace.Moves` and `restart.attempts.OneMachine`.
