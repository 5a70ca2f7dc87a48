# A paused spare left with SIGHUP, though nobody had sent that

**Found by** an independent tester (a model), part: the operator's tools.

**How it showed.** One script without a terminal started all launchers. The spare was paused as the job ended, and exited with 129. 0.4.0 has it too.

**Cause.** The kernel hangs up on an orphaned group with a stopped member. The launcher ignores that, but a keeper left the group only when it started ranks.

**Fix.** A spare's keeper leaves it once it has seen the job run.

**Cost.** A signal that stops the group no longer stops that keeper, as is so for a node's.

**Test.** `restart.runs.Troubles`, `test_a_spares_keeper_leaves_the_group_that_the_kernel_may_hang_up_on`.
