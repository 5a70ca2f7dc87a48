# A job counted as finished while its results were still in a buffer

**Found by** an independent tester (a model).

**How it showed.** One program ran two jobs in turn, and was killed before the second had a checkpoint. The first was refused as finished, and its result was lost.

**Cause.** A rank confirmed its earlier jobs as the next began to use the disk, but flushed only at a checkpoint.

**Fix.** [Ranks no longer mark a run.](../end-of-a-run.md)

**Test.** `restart.exits.JobsInTurn`.
