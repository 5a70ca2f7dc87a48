# Under the preload, a signal after `leave` failed a finished run

**Found by** an independent tester (a model).

**How it showed.** An MPI model got SIGTERM as it wrote its results, and exited with 0. The launcher exited with 143, but the folder said "finished".

**Cause.** The preload's own job leaves in `MPI_Finalize`, and so after the signal.

**Fix.** If the program has left a job since the last one formed, a signal does not count for the preload's. The run then ends as it does without the preload.

**Cost.** None.

**Test.** `restart.mpi_endings.OwnJobs`.
