# A rank without any memory failed a checkpoint alone

**Found by** an independent tester (a model), part: restarts.

**How it showed** One rank got `out_of_memory` and the other `mismatch`. They stayed one step apart until the
job aborted, so the call could not be repeated either.

**Cause** The collectives inside a checkpoint or restore take private memory, and that error is local.

**Fix** Its reductions, and the spreading of an error, go in parts that votes carry, and take no memory. A
rank that cannot start one of the exchanges calls a barrier in its place, which fails that step on all, and
then all agree on its error.

**Cost** A restore takes one more vote for every 128 ranks.

**Test** `restart.checkpoints.Memory`:
`test_a_call_fails_on_all_ranks_wherever_one_runs_out_and_can_be_repeated`.
