# Under several launchers, MPICH 5 took each machine for another job

**Found by** an independent tester (a model).

**How it showed.** `MPI_Group_translate_ranks` of an inter-communicator's remote group gave `MPI_UNDEFINED`, with status 0. A reduction on a merged communicator hung.

**Cause.** MPICH 5 knows a job by the name of its PMI store, and each launcher gave that of its own folder.

**Fix.** The launchers take the name that node 0 draws. MPICH's files in `/dev/shm` follow that name, so a link in the folder says which to remove.

**Cost.** One more gather among the launchers, in the first `MPI_Init`.

**Test.** `launch.mpi_names.Names`.
