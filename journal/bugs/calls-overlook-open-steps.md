# Calls overlook the open steps that use their memory

**Found by** independent testers (models).

**How it showed.** Each of these ended in success.

- `start`, `checkpoint`, `wait` confirmed a checkpoint with no intact copy, in place of the good one. Cells landed between a slice's checksum and its copy.
- A restore or a small allreduce wrote the margins of a started halo. A halo sent a box that a transpose had yet to fill.
- `leave` did not wait for a started halo, whose margins stayed stale.
- After a fault had failed a halo's `start`, its `wait` succeeded and `test` said done.

**Cause.** Plans and halos each kept their own record of memory, and seven files each asked some of the questions. Halos came later, and most guards never learnt of them. Checkpoints had no guard at all.

**Fix.** `Claims` (`src/grid/claims.hpp`) alone knows what open steps read and write, and every call asks it before it changes anything. A halo's claim now lasts until the program has waited, as a plan's does. Before, it ended when the last block landed, so one rank could have been refused and the next not. A halo keeps the error of a failed start.

**What was not chosen.** A checkpoint could wait for the step in place of a refusal. But a neighbour may start its half only after that checkpoint, and then both would wait for good.

**What failed first.** A checkpoint was refused only on the ranks with the conflict. Their second call ran a collective hook again, which ended the job. The vote that begins a checkpoint now carries the refusal. The first version also refused to checkpoint the source of a plan in place that was only released, though nothing lands there.

**Cost.** A collective or plan walks one more list, which is empty unless a halo is open. A halo compares sections only with steps that have the same array. A restore into a named array beside its own open halo is now refused, since it writes the margins.

**Tests.** `Claims.EachPairOfCallsIsRefusedOrGivesWhatTheyGiveInTurn` crosses seven kinds of step, in each state, with fourteen calls. `Halos.LargeStepsEndBeforeTheirRankLeaves`, on the hostile network, and `FailedGrids.AHaloThatCouldNotStartIsNeverDone`.
