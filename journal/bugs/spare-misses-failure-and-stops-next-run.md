# A spare that missed a run's failure stopped the next run

**Found by** an independent tester (a model), part: operator.

**How it showed.** A run used up its restarts while its spare was cut off for 1.9 s. The next run failed without
running.

**Cause.** [The wait for spares](spares-short-cut-stops-next-run.md) followed only a success.

**Fix.** After a failure too, members stay until every idle launcher of the run knows, is gone, or is long silent.

**Cost.** A failed job whose spare falls silent just then exits up to 5 s later.

**Test.** `restart.machines.CutSpares`, `test_learn_of_the_failure_that_they_missed`.
