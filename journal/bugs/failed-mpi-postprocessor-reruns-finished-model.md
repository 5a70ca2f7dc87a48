# A failed MPI program after the model made the model run again

**Found by** an independent tester (a model).

**How it showed.** In `./model && ./post`, `post` exited without `MPI_Finalize`. The model appended its result once for each attempt.

**Cause.** A failure before `MPI_Finalize` cuts a run short, whichever program had called `MPI_Init`.

**Fix.** That does not hold if the process of the rank's last job had already gone at `MPI_Init`, until the new program forms a job.

**Cost.** A second model that dies between `MPI_Init` and its join now falls under [the rule for a death between two jobs](fault-between-jobs-is-not-restarted.md).

**Test.** `restart.mpi_endings.AfterAJob`.
