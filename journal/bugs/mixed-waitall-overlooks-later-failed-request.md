# A mixed `MPI_Waitall` overlooked a failed request behind a pending one

**Found by** an independent tester (a model), part: the MPI preload.

**How it showed.** With a pending carried request, a truncated one and a receive, the call did not return. With the
truncated one first, it did.

**Cause.** The carried requests were awaited in turn, with no look at the later ones.

**Fix.** Each look also tests one of the others, in turn.

**Cost.** Such a call polls until only its last carried request is left, where it slept once MPI's own had ended.

**Test.** `MixedWaitall.ReturnsForAFailureBehindAPendingRequest`, under both MPIs.
