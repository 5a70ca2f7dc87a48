# `--step-timeout` killed ranks that were suspended

**Found by** an independent tester (a model).

**How it showed.** All ranks got SIGSTOP for 8 s, and were killed, which used a restart.

**Cause.** Only a stopped launcher counted as a suspension.

**Fix.** So does the time in which the programs of all its ranks are stopped.

**Cost.** A machine whose ranks alone are all stopped is found by `--silence` only.

**Test.** `restart.attempts.OneMachine`.
