# MPI_Waitall failed beside a persistent collective of MPICH's

**Found by** an independent tester (a model), part: mpi.

**How it showed.** A wait for a carried request and an `MPI_Allreduce_init` request ended a healthy
job.

**Cause.** The library polled with `MPI_Testall`, which MPICH gets wrong for such requests.

**Fix.** It calls `MPI_Test` on each of MPI's requests, which also moves those of files.

**Cost.** One call of MPI's for each pending request in each round of polling.

**Test.** `Requests.AreAwaitedBesideAPersistentCollectiveOfMpis`.
