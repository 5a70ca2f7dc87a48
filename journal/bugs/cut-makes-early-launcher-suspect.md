# After a cut had ended a run, the early launcher was taken for a rebooted one

**Found by** an independent tester (a model), part: the launcher's fixes.

**How it showed.** Two machines looped with `run + node`. A cut ended the last attempt of run 1, and machine 0 went on first. Its run 2 failed
alone, and its run 3 formed a job with the other's run 2, with status 0. No release has this path.

**Cause.** Machine 0 had removed its note, and machine 1, which never heard the outcome, had kept its own. So the early launcher looked like
[one that had come back](returned-launcher-mixes-after-last-restart.md).

**Fix.** A launcher whose run fails names that run in a note for its session. The next one knows that it has not come back to it.

**Cost.** A failed job leaves one more small file, until the session's next job starts.

**Test.** `restart.machines.CutLoops`.
