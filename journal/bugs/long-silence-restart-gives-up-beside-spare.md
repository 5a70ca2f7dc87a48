# With a raised `--silence`, a restart gave up although a spare was waiting

**Found by** an independent tester (a model), part: the operator's tools.

**How it showed.** `--silence` was above `--startup-timeout`, and a machine stopped between two attempts. The job failed with
"no spare is left", and its checkpoint was lost. 0.4.0 had it too.

**Cause.** The stopped launcher counted as present, and was planned in, for a whole silence limit. That used up the others' patience.

**Fix.** The patience does not run while a launcher has gone unheard for 3 s and still counts as present.

**Cost.** With such a limit, a job that has no spare left gives up later by that limit.

**Test.** `restart.runs.Troubles`, `test_a_machine_that_stops_between_attempts_is_replaced_after_a_long_silence`.
