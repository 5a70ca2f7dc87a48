# LANDFALL_MPI_MIN_BLOCK hung a split persistent request if other calls came before its start

**Found by** an independent tester (a model), part: the fixes to the MPI preload.

**How it showed.** One rank carried an `MPI_Alltoall_init` that the other left to MPI. A gather and a small allgather came
before `MPI_Start`, and the job hung instead of ending with the cause.

**Cause.** [The count of left calls](min-block-hangs-after-other-small-calls.md) was the tag only of all-to-alls and
allgathers. Making a request takes no step, so the gather succeeded, and the allgather overwrote what the watch looked for.

**Fix.** With the setting, every carried call has the count as its tag. The job ends at the gather.

**Cost.** Such a job now ends also if it would never have started the request.

**Test.** `LeftToMpi.BySomeMembersIsNotHiddenByCallsBeforeItsStart`.
