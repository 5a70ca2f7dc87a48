# One rank's death between two named jobs kept the second from their folder

**Found by** an independent tester (a model).

**How it showed.** The next run skipped the first job, and the second was refused: "job 'first' has not finished".

**Cause.** A survivor failed to join the second job, and its exit marked the first as failed. A failed job holds up those of other names, in case a name is misspelt.

**Fix.** A program that has begun to form another job leaves the mark that a kill leaves, which holds up no other name.
After an error of its own between the two, `LANDFALL_RERUN=on` lets the second run, and the refusal says so.

**Not chosen.** To count the first job as finished once another forms. That one may be what gathers and writes its results.

**Cost.** None.

**Test.** `restart.exits.JobsInTurn`.
