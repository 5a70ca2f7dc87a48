# Under MPICH 5, a rank is ended in its output after `MPI_Finalize`

**Found by** an independent tester (a model).

**How it shows.** All ranks have returned from `MPI_Finalize`, and an idle one dies. The launcher ends rank 0 as it writes the result.

**Cause.** To the launcher, [the rank is still within MPI](mpich-5-exec-after-finalize-reruns-job.md).

**Fix.** The launcher [preloads a library](../late-finalize.md) that reports the return of `MPI_Finalize`.

**Test.** `restart.mpi_endings.LateFinalize`, which holds back the request of MPICH 4.
