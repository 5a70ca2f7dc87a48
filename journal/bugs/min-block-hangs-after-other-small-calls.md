# LANDFALL_MPI_MIN_BLOCK hung after many other small calls, and could cross two calls

**Found by** an independent tester (a model), part: the MPI preload. The crossing showed in the search for the same mistake.

**How it showed.** One rank left an `MPI_Ialltoall` to MPI that another carried, and then made thousands of small calls on
another communicator. The job hung. If it made a large call on the same one instead, that met the other's first call, and
both succeeded.

**Cause.** The names of left calls shared 256 places by hash, so later ones overwrote the one that mattered. And members
compared how many calls they had left only when their sizes made them negotiate.

**Fix.** Each live communicator has a place of its own, with the number of calls left before its next carried one. A
waiting rank reads all of its successor's. The number is also the tag of each carried call, so calls that differ in it
negotiate, and the job ends with the cause. A call that MPI refuses for its arguments is not counted.

**Cost.** A look takes one atomic operation for each such communicator. Beyond 511 of them they share the last place, and
one that is freed gives its place up, though its call may be pending. Such an erroneous program [can still hang](min-block-hangs-on-many-communicators.md).

**Test.** `LeftToMpi.BySomeMembersIsNotForgotten` and `.BySomeMembersWhoseCountsDifferMeetsNoLaterCall`.
`.ByOneInVainDoesNotCount` guards against a false alarm.
