# A deadlock was not found beside a pending request, or in MPI_Waitany

**Found by** an independent tester (a model), part: mpi.

**How it showed.** Two ranks in calls on different communicators spun for ever if either had posted
a receive.

**Cause.** Such ranks poll both libraries, and only a sleeping one counted as waiting.

**Fix.** They poll inside `Team::poll_until`, which counts as a wait. `MPI_Waitany` and
`MPI_Waitsome` do so only if none of MPI's own requests in the array is active, since a message
could end the call.

**Cost.** A deadlock through such a mixed `MPI_Waitany` or `MPI_Waitsome` is still not found, like
one through `MPI_Recv`: nothing tells whether a message is on its way.

**Test.** `Unmatched.BesidePendingReceivesAndInEveryWaitCall`, in which each rank waits in another
way.
