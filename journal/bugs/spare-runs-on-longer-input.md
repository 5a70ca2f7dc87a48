# A spare's longer input was taken for the same

**Found by** an independent tester (a model), part: restarts.

**How it showed.** Node 0 moved to a spare whose input had one more line. The job gave another result, with
status 0.

**Cause.** The digest did not say where the input ended.

**Fix.** It does, and `/dev/null` counts as an empty file. If a pipe goes on where it had ended, the job
fails, and rank 0 sees neither those bytes nor an end.

**Cost.** None.

**Test.** `restart.runs.Inputs`, `test_that_goes_on_is_refused`.
