# A spare missed that a run had ended with an unknown outcome

**Found by** an independent tester (a model), part: operator.

**How it showed.** A launcher was killed after its rank had left the job. In 3 of 19 tries the spare stayed for
`--startup-timeout`, and the next run of a loop failed with "too few launchers remember the job".

**Cause.** An idle launcher followed one that gave up only if nobody seemed busy at that very moment. If it had
yet to find the killed launcher gone, it dropped the news for good.

**Fix.** It keeps the news until the busy ones are gone or silent. It drops it once one of them is heard over a
second later, since the job then goes on.

**Cost.** None.

**Test.** `restart.machines.CutSpares`, `test_learn_of_an_unknown_outcome_before_they_find_a_launcher_gone`.
