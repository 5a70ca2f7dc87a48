# A launcher that was cut off took back the mark of a successful run

**Found by** an independent tester (a model).

**How it showed.** The other launcher exited with 0, and the same line ran the job again.

**Cause.** It came with the fix of [death-after-leaving-counts-as-finished](death-after-leaving-counts-as-finished.md). A launcher also took the mark back if the outcome was unknown.

**Fix.** It does so only for a program that has failed on its own machine.

**Cost.** If a machine is lost after all ranks have left, the same line is refused, and advised to use `LANDFALL_RERUN=on`.

**Test.** `restart.ends.Faults`, `test_a_run_whose_outcome_is_unknown_goes_on_only_on_the_users_word`.
