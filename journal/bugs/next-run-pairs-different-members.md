# Ranks of two runs formed one job after a failed run

**Found by** an independent tester (a model), part: restarts.

**How it showed.** Two machines looped over the members of an ensemble, and one member failed for good. From
then on the machines were one member apart, and gave mixed results with status 0.

**Cause.** A new launcher obeyed `failed` from any launcher that it had heard before, and took the run of any
that was running.

**Fix.** A launcher takes a run for its own only if it is a member, has seen all members run, or met a member
before the run began. It takes endings and reasons for giving up from its own run alone, and ignores a run
whose end it has overheard.

**Cost.** A launcher that returns just as its job ends waits for `--startup-timeout`.

**Test.** `restart.runs.Successors`, `test_take_no_failure_from_the_run_before`, and
`restart.planted.any_failure_is_obeyed`.
