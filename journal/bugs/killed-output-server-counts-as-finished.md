# A run stayed "finished" if its output server was killed as it wrote the results

**Found by** an independent tester (a model).

**How it showed.** A rank that is in no job was killed after `MPI_Finalize`. The launcher exited with 137, but the same line was refused.

**Cause.** Only the job's own ranks [confirmed its mark](death-after-leaving-counts-as-finished.md), and the launcher took it back only for those.

**Fix.** Under `landfall run`, the ranks of a job that lacks some of the launcher's do not confirm as they exit. Their launchers do, once the whole run has succeeded.
A rank that begins to use the disk for another job confirms its earlier ones, whose marks the launcher hands to it.

**Not chosen.** To take the mark back at a failure, since nobody lives to do that if all machines are lost.
To let the launcher confirm earlier jobs in the background, since the next job might then take the folder before it says "finished".

**What is left** is [a death that no launcher of Landfall sees](unseen-server-death-counts-as-finished.md).

**Cost.** Such a job stays unfinished until its script has ended or gone on to another job, and so for good if the script fails [without asking](member-with-output-server-never-counts-as-finished.md). A job's first use of the disk waits for an answer from the launcher, up to `--silence`.

**Test.** `restart.exits.Servers`.
