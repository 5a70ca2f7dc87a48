# A run counted as finished after `MPI_Abort`

**Found by** an independent tester (a model).

**How it showed.** A model left, could not write its result, and called `MPI_Abort`. The launcher said "job failed", but the same line was refused as finished.

**Cause.** The launcher answers `MPI_Abort` with SIGKILL, so the exit handler that takes the mark back never ran.

**Fix.** That of [any death after leaving](death-after-leaving-counts-as-finished.md).

**Cost.** None.

**Test.** `restart.ends.Faults` and `restart.exits.Deaths`, in which the rank gets SIGKILL without MPI.
