# A checkpoint between `out_of_memory` and giving up sends the spare to a healthy machine

**Found by** an independent tester (a model), part: the later fixes.

**How it showed.** On `out_of_memory` a program saved its essentials and exited. The spare replaced the machine of the rank that exited
first, and the job failed. 0.4.0 never replaced the right one.

**Cause.** Any confirmed checkpoint [clears the suspicion](handled-shortage-shields-bad-machine.md).

**Fix.** Checkpoint or not, the shortage counts if a rank of the short machine has ended before any call told it of a failure. Every
rank learns of a shortage, so a program that gives up on it ends there too, while the survivors of another machine's fault end on an error.

**Considered and not built.** Keeping the suspicion for every exit. A program that always falls back to a smaller checkpoint would then
shield a machine whose rank exits.

**Cost.** None. If the first rank ends so soon that those of the short machine are still in the checkpoint, they get an error, and that attempt
counts against the first.

**Open.** Another tester (a model) showed that it remains if the ranks give up by `abort`, or by an exception that unwinds their `Job`. The short
machine's rank then reports the first rank's failure, just as a survivor does. The report would have to say that no call had failed. That was not tried, for lack of time.

**Test.** `restart.runs.Shortages`, `test_count_if_all_ranks_give_up_after_a_last_checkpoint`. What is left is
`known.last-checkpoint-shields-machine-short-of-memory`.
