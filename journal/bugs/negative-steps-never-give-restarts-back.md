# No step was progress after a negative one

**Found by** an independent tester (a model).

**How it showed.** A Fortran model counted its spin-up from -40. The third kill ended the run, though each came after a new checkpoint.

**Cause.** The launchers compared steps as unsigned.

**Fix.** They compare and print them as signed.

**Cost.** None.

**Test.** `test_may_begin_below_zero` in `restart.long_runs.Progress`.
