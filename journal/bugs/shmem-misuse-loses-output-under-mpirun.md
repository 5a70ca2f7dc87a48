# After a PE's misuse under `mpirun`, the others lose their output

**Open.** No fix was tried.

**Found by** an independent tester (a model).

**How it shows.** Under Open MPI 5, PEs that compute are killed before they flush their C streams. Open MPI 4 left them the time. After a PE's death, MPICH 4's `mpiexec` did the same.

**Cause.** A PE that stops awaits the others' flush only after `shmem_global_exit` (`bindings/shmem/runtime.cpp`), and tells `mpirun` at once.

**Test.** None. CI lacks Open MPI 5.
