# A run counts as finished if its output server dies unseen

**Open** under `mpirun` or `srun`, and where a script hides the status. [Otherwise it is fixed.](killed-output-server-counts-as-finished.md)

**Found by** the author of that fix (a model).

**How it shows.** A rank that is in no job is killed after `MPI_Finalize`, as it writes the results. The folder says "finished", and so does `landfall finished` in that rank's script before Linux 6.15.

**Why it stays.** Such a process need not contain any code of Landfall, and no process of Landfall is its parent or knows its number. So a run in which it dies looks just like one in which it succeeds.
Only its parent has the status, and `set -o pipefail` passes that on. To call both runs unfinished would leave no way to finish a model with an output server.

**Test.** `known.unseen-server-death-counts-as-finished`.
