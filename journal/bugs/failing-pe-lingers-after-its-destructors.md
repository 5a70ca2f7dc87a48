# A failing PE's thread crashed after its destructors

**Found by** an independent tester (a model).

**Cause.** [The wait for the other PEs](shmem-misuse-loses-output-under-mpirun.md) came after the destructors, while threads and timers ran on.

**Fix.** A PE that returns beside a running thread does not wait, and one that waits ignores its timers.

**Cost.** Beside a thread that runs, `mpirun` may kill the other PEs before they have flushed.

**Test.** `shmem.no_timer_rings_after_the_destructors`.
