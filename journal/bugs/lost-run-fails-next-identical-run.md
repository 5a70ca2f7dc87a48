# A run that was given up made the next run of the same line fail

**Found by** an independent tester (a model), part: the operator's tools.

**How it showed.** Each machine tried one line until it succeeded. Two launchers were killed and came back at once, and the survivors
gave up, as the checkpoint was lost. The next run failed with "too few launchers remember the job". 0.4.0 ran it.

**Cause.** A launcher that has met a job under way accepts no first attempt, and only that job's success or failure lifted this.
Giving up is neither.

**Tried and failed.** Lifting it once the launcher has seen any of that run give up, and hears all others, none of which belongs to a
run. The simulator's seed 109 broke P8: nodes that had come back to a job began it afresh, and succeeded, with no error on their
machines.

**Considered and not built.** To leave with the survivors, as in 0.4.0, puts that machine's loop a run ahead of theirs. Runs that
[differ only in a file](identical-runs-mix.md) would then mix in silence from there on.

**Fix.** The same lifting, but only if the one that gave up is among the first N launchers, and no rank of the run has been heard
running since. The first attempt needs that launcher's successor, so one of the new job's own machines has reported the loss and was
started again all the same. The simulator is unchanged, and passes 80,000 schedules.

**Open.** If only spares are left to give up, the next run still fails once, after `--startup-timeout`. That is the only error that the
nodes' machines get for the lost job. To spare the spares' next launchers it, the nodes would have to leave early, as above.

**Test.** `restart.runs.LostRuns`. What is left is `known.lost-run-fails-next-identical-run`.

**Closed in 0.5.0.** The next try has another [run id](../run-ids.md), so its launchers never hear of the lost run. The test is `restart.run_ids.Reboots`.
