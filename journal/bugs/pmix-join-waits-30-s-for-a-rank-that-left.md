# Under `mpirun`, a join waits 30 s for a rank that has exited

**Open.** No fix was tried. [An earlier fix](join-fails-after-mpi-finalize.md) caused it.

**Found by** an independent tester (a model).

**How it shows.** A rank exits with 0 before it joins. Its neighbours' error takes 35 s, where it took 4 s.

**Cause.** A rank awaits its neighbours for half of `LANDFALL_STARTUP_TIMEOUT`, and cannot tell one that has gone from one that is late.

**Test.** The expected failure `known.pmix-join-waits-30-s-for-a-rank-that-left`.
