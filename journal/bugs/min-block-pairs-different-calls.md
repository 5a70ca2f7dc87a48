# LANDFALL_MPI_MIN_BLOCK paired different calls after a split persistent one

**Found by** an independent tester (a model), part: the fixes to the MPI preload, as a lead from reading.

**How it showed.** The limit lay between the ranks' receive sizes, which is an error in MPI. One rank carried a persistent call and
left a non-blocking one to MPI, and the others did the opposite. Its third call then met their second. Both succeeded, with the
other call's bytes.

**Cause.** [A call's tag](min-block-hangs-persistent-request-after-other-calls.md) was the number of calls that had been left,
and that was 1 on all ranks. Persistent calls are paired apart from the others, so nothing else differed either.

**Fix.** The tag also covers how many calls were carried, and how many made persistent. The job ends with the cause.

**Cost.** With the setting, members must make persistent requests in the same order with their other calls, as MPI demands.

**Test.** `LeftToMpi.BySomeMembersIsNotMadeUpForByAPersistentCall`, under both MPIs.
