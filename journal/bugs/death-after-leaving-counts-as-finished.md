# A rank that was killed after leaving left its run "finished"

**Found by** an independent tester (a model).

**How it showed.** The results were missing, and the same line was refused.

**Cause.** Only a handler in `exit` took the mark back.

**Fix.** Ranks tell their launcher of the mark, and of their exit with 0. The launcher takes the mark back if the program ends in any other way. A script that fails after its program has succeeded leaves the mark, since the next member's claim needs it.

**Still open.** Under `mpirun` and `srun` no process of Landfall learns that a rank was killed after leaving, nor does any if its machine is lost. The refusal then advises `LANDFALL_RERUN=on`.

**Not chosen.** To mark the folder only at `exit(0)`. A program that ends with `_exit(0)` or `exec` would then never finish.

**Cost.** None.

**Test.** `restart.ends.Faults`, and `known.death-after-leaving-counts-as-finished` for what is open.
