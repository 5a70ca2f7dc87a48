# An heir restarted a job that all ranks had left

**Found by** the restart simulator, with `--followers --shutdowns --seed 1551`.

**How it showed.** All ranks had left their job when most launchers were told to end. A spare took their pieces, and planned a further attempt with their successors. What the ranks do after leaving ran twice.

**Cause.** A member is idle only once it knows that some ranks were cut short, so the planner never asked. But an heir is idle whatever its leavers knew.

**Fix.** There is no plan while only heirs speak for the last attempt, and all their leavers' ranks had left. The member that stays then ends the run, or tells that it was cut short.

**Beside it,** seed 2926 with `--min-nodes` let a lender leave before its plan was given up. Its vote stayed lent, and the job failed for lack of it. A leaver now waits up to 5 s to recall its vote.

**Not traced.** With `--theme twins --followers --shutdowns`, 4 of about 8,000 schedules failed before these changes: in 5654 a follower called a checkpoint lost that was held, and in 7250, 10103 and 10500 a launcher never ended.

**Test.** `restart.simulator.heir_of_finishers` and `restart.simulator.early_lender`.
