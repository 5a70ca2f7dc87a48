# `summary` blamed the rank that waited in `MPI_Waitany`

**Found by** an independent tester (a model), part: the operator's tools.

**How it showed.** Under the preload, rank 1 was late in every step. `summary` did not name it, and said that rank 0 had
"computed 3896% longer". `MPI_Waitsome` did the same, and so did every wait beside a pending request of MPI's own.

**Cause.** Those waits poll with `test`, and the timeline took that for a loop of the program's.

**Fix.** They count as waits. A wait may now span several steps, and each one that ends in it counts as blocked since its start.

**Cost.** With `--timeline`, an allocation and three readings of a clock for each such wait.

**Test.** `Timeline.CountsEveryWaitCallAsBlockedAndNotAsWork`, under both MPIs.
