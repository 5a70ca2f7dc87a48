# Under `mpirun`, a join waited 30 s for a rank that had exited

**Found by** an independent tester (a model). [An earlier fix](join-fails-after-mpi-finalize.md) caused it.

**How it showed.** A rank exited with 0 before it joined. Its neighbours' error took 35 s, where it had taken 4 s.

**Cause.** A rank awaited its neighbours for half of `LANDFALL_STARTUP_TIMEOUT`, and could not tell one that had gone from one that was late.

**Fix.** It stops once Open MPI's daemon has had fewer children than ranks for 2 s.

**Cost.** A rank that waits reads `/proc` twice a second.

**Test.** `test_a_rank_that_has_exited_is_not_awaited` in `launch.other_launchers.OpenMpi`. Other launchers still wait, as the expected failure `known.pmix-join-waits-for-exited-rank` shows.
