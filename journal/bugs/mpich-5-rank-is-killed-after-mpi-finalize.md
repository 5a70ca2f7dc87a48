# Under MPICH 5, a rank is ended in its output after `MPI_Finalize`

**Open without the preload,** which tells the launcher itself. Otherwise the job [restarts](crash-before-mpi-finalize-forfeits-checkpoint.md). Without `--max-restarts` the output stays cut.

**Found by** an independent tester (a model).

**How it shows.** All ranks have returned from `MPI_Finalize`, and an idle one dies. The launcher ends rank 0 as it writes the result.

**Cause.** To the launcher, [the rank is still within MPI](mpich-5-exec-after-finalize-reruns-job.md).

**Test.** `restart.mpi_endings.LateFinalize`, and `known.mpich-5-rank-is-killed-after-mpi-finalize` for what is open.
