# Open MPI 5's `MPI_Comm_create_from_group` fails under `landfall run`

**Open.** No fix was tried.

**Found by** an independent tester (a model).

**How it shows.** The call ends the job with an error, even with one launcher and no session. It works under `mpirun`.

**Cause.** The launcher's PMIx server has no `group` callback.

**Test.** None, since CI lacks Open MPI 5.
