# A run counts as finished if its output server dies unseen

**Fixed** under `mpirun` and `srun`, where [the script now marks the run](../end-of-a-run.md). That a script must pass on a server's status is a rule of the manual.

**Found by** the author of that fix (a model).

**How it shows.** A rank that is in no job is killed after `MPI_Finalize`, as it writes the results. The folder says "finished", and so does `landfall finished` in that rank's script before Linux 6.15.

**Why no more can be done.** Such a process need not contain any code of Landfall, and no process of Landfall is its parent or knows its number. So a run in which it dies looks just like one in which it succeeds.
Only its parent has the status, and `set -o pipefail` passes that on. To call both runs unfinished would leave no way to finish a model with an output server.

**Test.** `restart.exits.Deaths` and `restart.exits.Servers`.
