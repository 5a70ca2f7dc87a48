# An OpenSHMEM program that also used MPI lost its output and its status

**Found by** an independent tester (a model).

**How it showed.** After `shmem_global_exit` under `landfall run`, PEs that computed lost what their streams held. The job exited with 1, whatever the status.

**Cause.** The launcher ends ranks within MPI after 250 ms, and takes any halt of theirs for a failure. A PE's own watcher needs up to 500 ms.

**Fix.** A PE tells the launcher that it ends by itself. Until it leaves, the launcher treats it as one without MPI.

**Cost.** None.

**Test.** `shmem.global_exit_0_within_mpi` and `shmem.global_exit_3_within_mpi`.
