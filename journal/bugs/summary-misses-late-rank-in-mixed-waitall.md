# `summary` missed the late rank if a mixed `MPI_Waitall` had two carried requests

**Found by** an independent tester (a model), part: the fixes to the MPI preload and OpenSHMEM.

**How it showed.** One rank was 10 ms late in every step, and `summary` said that none stood out. So it did for a blocking call
beside a pending receive.

**Cause.** Since [an earlier fix](mixed-waitall-overlooks-later-failed-request.md) such a wait polls, and polled waits were not
counted as blocked.

**Fix.** That of [the same mistake in `MPI_Waitany`](summary-blames-rank-that-waits-in-waitany.md).

**Cost.** The rank still spins for all carried requests but the last.

**Test.** `Timeline.CountsEveryWaitCallAsBlockedAndNotAsWork`, under both MPIs.
