# A failing PE's thread crashed after its destructors

**Found by** an independent tester (a model).

**Cause.** [The wait for the other PEs](shmem-misuse-loses-output-under-mpirun.md) came after the destructors, while threads and timers ran on.

**Fix.** A PE that returns beside another thread no longer waits.

**Test.** None in the project. The tester's script passes.
