# A restart began afresh behind a confirmed checkpoint

**Found by** a developer (a model), in a review of the manual.

**How it showed.** Both copies of a piece were lost before any checkpoint had reached the disk. The job said so, began at step 0 and exited with 0. Without a folder the same loss was an error.

**Cause.** A plan from the disk forgot which jobs had had a checkpoint.

**Fix.** It keeps their names. The launcher answers "lost" for those, and the restore ends the job if the disk has nothing.

**Cost.** Such a run must be started again by hand.

**Test.** `restart.owners.Losses`.
