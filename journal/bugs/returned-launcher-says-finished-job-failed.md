# A replaced launcher said that a finished job had failed

**Found by** an independent tester (a model), part: leads.

**How it showed.** Its link returned as the others exited with 0. It printed "job failed: ... the checkpoint
of step 10 is lost".

**Cause.** It took launchers that had finished for lost.

**Fix.** If enough launchers to run the job have vanished without a last word, it says that they may have
finished, and that the outcome is unknown. It still exits with 1.

**Cost.** The same words appear if that many were really lost.

**Test.** `restart.runs.Endings`, `test_a_launcher_that_missed_the_end_does_not_call_it_a_failure`.
