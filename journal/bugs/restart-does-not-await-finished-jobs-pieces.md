# A restart did not wait for the pieces of a job that had finished

**Found by** an independent tester (a model).

**How it showed.** A script ran a named model, and then a job without checkpoints. Both holders of a piece got SIGTERM. Each restart began before the heirs had it,
and ended with "no intact copy is left", until none was left.

**Cause.** The planner asked for no piece of a job that another had followed, since the script might skip it. Nor did it seat their holders.

**Fix.** Such a checkpoint is awaited like any other. Where launchers would give it up, they go on without it. A job that then asks for it gets an error, also without a folder.

**Cost.** If both holders are silent, and not proved dead, one restart waits for `--startup-timeout`, even if the script would have skipped that job.

**Tests.** `restart.returns.FinishedJobs` and `restart.FinishedJobs`.
