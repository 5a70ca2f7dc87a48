# A viewer of progress that quit ended a healthy job

**Found by** an independent tester (a model).

**How it showed.** A model ignored SIGPIPE and wrote its progress to standard error, whose reader had gone. Each attempt ended at its first checkpoint. The last release let it run.

**Cause.** [An earlier fix](checkpoint-overlooks-failed-pipe.md) took a failed write to any stream for lost results.

**Fix.** Standard error is exempt again: programs do not check it, and expect to outlive it. Other pipes still count. The reader that has gone may be `gzip`, with results that only a restart writes again, and nothing tells that from a viewer.
The error names `clearerr`, with which a program says so.

**Cost.** What standard error has lost is not reported.

**Tests.** `restart.dropped.Cxx` and `restart.checkpoints.Output`.
