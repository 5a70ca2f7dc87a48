# With over about 50,000 requests, `MPI_Waitall` reports a fault late

**Open.**

**Found by** the project itself, while it fixed [the quadratic part](failure-among-many-requests-comes-late.md).

**How it showed.** With a paused peer, `MPI_Waitall` on 4,000 requests returned after 3.3 s, on 40,000 after 4.5 s, and on 100,000 after
6.6 s (P4, M10).

**Cause.** The job fails on time. Each request then takes about 30 µs to get its own error, which is thrown and caught several times on
its way from the step to the status.

No fix was tried. Fewer throws would only move the limit, since the call must fill in every status.

**Test.** `known.each-failed-request-delays-the-error`.
