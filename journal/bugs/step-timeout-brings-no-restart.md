# `--step-timeout` did not always restart a job that hung

**Open in part.** The end of this entry says what is left.

**Found by** an independent tester (a model), before the option was released.

**A program that handles SIGTERM** took the launcher's signal for its time limit, and left in good order. The job then failed with all restarts unused, and its folder said that the half-done run had finished.
The ranks now get SIGKILL. The cost is that no handler can print where they stood.

**While one member's launcher was unheard**, the limit never applied, since every node had to report a stall. Such a node now counts as stalled, if a coordinator that hears a majority finds that nobody hears it.
Without the majority, an idle node of I/O servers that lost its own card would end a sound job. The cost is a needless restart if only unheard nodes make steps.

**What is left.** A launcher sees the same whether an unheard node steps or hangs, so any rule errs one way. Without a majority no restart could follow, and to end the ranks would only lose the job.
So such launchers say that their ranks have stalled and whom they miss, once in each `--startup-timeout`, and restart once they meet again.

**Tests.** `restart.pace.Stalls`, `restart.partings.Hangs` and `restart.StepTimeout.*`.
