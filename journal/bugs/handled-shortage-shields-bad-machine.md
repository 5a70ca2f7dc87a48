# After a handled `out_of_memory`, a crash counted against the wrong machine

**Found by** an independent tester (a model), part: the launcher's fixes.

**How it showed.** A program caught `out_of_memory` and saved less. One machine's rank crashed in every attempt, and the spare replaced
a healthy one. 0.4.0 replaced the right one.

**Cause.** [A shortage takes the blame](machine-short-of-memory-is-not-replaced.md) for any failure in the next 10 s.

**Fix.** A confirmed checkpoint ends that.

**Open.** A crash within 10 s of a handled shortage, with no checkpoint between them, still counts against the machine that was short.
A program may give up on a shortage by a signal too, as an uncaught exception does, and to other nodes any exit is a death. So the kind
of end does not tell. The earlier fix stays, since one short machine then failed a job with no other fault.

**Test.** `restart.runs.Troubles`, `test_but_not_once_a_checkpoint_has_succeeded`. What is left is
`known.handled-shortage-shields-bad-machine`.
