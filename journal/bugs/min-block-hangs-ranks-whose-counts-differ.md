# LANDFALL_MPI_MIN_BLOCK hung ranks that disagreed on the count

**Found by** an independent tester (a model), part: the MPI preload.

**How it showed.** With a limit of 4 KiB, one rank sent and received 8 KiB and another 1 KiB. Both waited for ever.

**Cause.** [The earlier fix](min-block-hangs-unequal-receives.md) watched only calls that send less than the limit.
It took for granted that every member has room for what is sent.

**Fix.** Every carried all-to-all and allgather is watched. That would have widened a second hang: each look shows the
job as alive, so six ranks that began to wait 4 s apart looked in turns, and their deadlock was not found. After a long
wait, all ranks now look at the same moments.

**Cost.** With the setting, each such call takes a lock, and a deadlock in one is found up to a minute later.

**Test.** `LeftToMpi.BySomeMembersWhoseCountsDifferEndsTheJob` and `mpi.NextLook`.
