# After a handled `out_of_memory`, a crash counted against the wrong machine

**Found by** an independent tester (a model), part: the launcher's fixes.

**How it showed.** A program caught `out_of_memory` and saved less. One machine's rank crashed in every attempt, and the spare replaced
a healthy one. 0.4.0 replaced the right one.

**Cause.** [A shortage takes the blame](machine-short-of-memory-is-not-replaced.md) for any failure in the next 10 s.

**Fix.** A confirmed checkpoint ends that. And the shortage takes the blame only if the first rank to end gave up, by an exit or an abort,
or if a rank of the short machine ended before it knew of any failure. To other nodes every end is a death, so the first rank's own launcher
says which it was. A crash, a hang or a lost node counts against its own machine again.

**Cost.** The launchers' status has one more field, so their greeting has a new number. A program that answers a shortage with SIGKILL or a
segmentation fault, and only on another machine than the short one, has that other machine blamed, as in 0.4.0.

**Open.** If one rank exits or aborts for a reason of its own, within 10 s of a handled shortage and with no checkpoint between them, that still counts
against the machine that was short. A rank that gives up on the shortage for all does just the same, so no rule can serve both.

**Test.** `restart.runs.Shortages`, and `restart.runs.Troubles`, `test_but_not_once_a_checkpoint_has_succeeded`. What is left is
`known.handled-shortage-shields-bad-machine`.
