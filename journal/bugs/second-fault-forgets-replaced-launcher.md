# After a second fault, a replaced launcher that woke still took the next run into the old checkpoint

**Found by** an independent tester (a model), part: the launcher's later fixes.

**How it showed.** As [before](replaced-launcher-revives-finished-run.md), but the other node's launcher was killed and started again before the run
ended. The result was wrong, with status 0. 0.4.0 has it too, if the paused machine is also unplugged.

**Cause.** Only the launcher that had seen the succession knew to leave last words.

**Fix.** Launchers pass that on to each other. And the note holds the words of 16 runs, so that a later run does not displace them at once.

**Tried and failed.** To have every launcher that came to a job under way leave them. That left a note after each plain recovery.

**Cost.** One more field in a launcher's status.

**Test.** `restart.machines.ForgottenSleepers`.
