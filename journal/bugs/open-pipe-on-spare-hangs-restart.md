# A spare whose input stayed open hung the restart

**Found by** an independent tester (a model), part: operator.

**How it showed.** Launcher 0 had an empty input, and the spare an open pipe, as under `ssh`. After the move rank 0
waited for ever for the end that it had seen before.

**Cause.** The feeder waited for the spare's pipe to end. A terminal was passed on as it is.

**Fix.** Where the input had ended, it ends again, so rank 0 gets just what it had. To fail the job would have hit
programs that never read their input.

**Cost.** What comes later on the spare's pipe or terminal never reaches rank 0.

**Test.** `restart.runs.Inputs`, `test_that_stays_open_ends_where_it_had_ended`.
