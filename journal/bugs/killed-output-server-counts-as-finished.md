# A run stays "finished" if its output server is killed as it writes the results

**Open.** No fix has been tried.

**Found by** an independent tester (a model).

**How it shows.** A rank that is in no job is killed after `MPI_Finalize`. The launcher exits with 137, but the same line is refused.

**Cause.** Only the job's own ranks [confirm its mark](death-after-leaving-counts-as-finished.md), and the launcher takes it back only for those.

**Test.** `known.killed-output-server-counts-as-finished`.
