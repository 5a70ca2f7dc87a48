# After `shmem_global_exit`, `MPI_Finalize` at exit waits for a PE that computed

**Open.** Two fixes lost results, and are undone.

**Found by** an independent tester (a model).

**How it shows.** The job stalls for `--grace`, fails, and loses `ofstream` output. 0.5.0 failed at once.

**Cause.** The computing PE is ended without its handlers, and [the limit](pe-hangs-in-mpi-finalize-at-exit.md) holds only after a fault.

**Test.** None.
