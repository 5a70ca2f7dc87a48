# Under `--hosts`, a run whose last output was lost counted as finished

**Found by** an independent tester (a model).

**How it showed.** The command's disk was full. It exited with 1, but the same line was refused.

**Cause.** A rank confirmed its run at exit, when its output had reached only the deputy.

**Fix.** It first waits until the command has written that, as at a checkpoint, and confirms nothing if it is lost. What a filter writes after that [is up to the launcher](lost-last-output-behind-filter-counts-as-finished.md).

**Cost.** With a folder, a rank's exit takes a round trip to the command, and waits while that is suspended.

**Test.** `restart.deputies.Receipts`.
