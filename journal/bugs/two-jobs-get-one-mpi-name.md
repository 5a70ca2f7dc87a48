# Two jobs with one run id had one name for MPI

**Found by** an independent tester (a model), in a fix that was not yet released.

**How it showed.** If a wrapper moved Open MPI's shared memory out of the launcher's folder, they crashed, hung or gave a wrong sum.

**Cause.** The first fix for [a forwarded port](forwarded-rendezvous-port-hangs-open-mpi.md) left only the run id in the name.

**Fix.** Node 0 draws a tag for each attempt, and sends it with the word to start.

**Cost.** None.

**Test.** `launch.mpi_names.Names`.
