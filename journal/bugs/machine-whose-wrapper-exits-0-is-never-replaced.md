# A machine whose ranks exited with 0 before they joined was never replaced

**Found by** an independent tester (a model), part: the operator's tools.

**How it showed.** Under `model | tee log`, the program died at once on one machine. All restarts went there, while a spare waited.
0.4.0 had it too.

**Cause.** Such an exit fails only the others' gather, and that blamed nobody.

**Fix.** The message that closes the gathers names the node of the exit. A launcher whose attempt fails for that reason blames it.

**Cost.** The launchers' `closed` message has one more field.

**Test.** `restart.runs.Troubles`, `test_so_is_one_whose_ranks_exit_with_0_before_they_join`.
