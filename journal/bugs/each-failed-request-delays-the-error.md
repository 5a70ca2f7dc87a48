# With over about 50,000 requests, `MPI_Waitall` reported a fault late

**Found by** the project itself, while it fixed [the quadratic part](failure-among-many-requests-comes-late.md).

**How it showed.** With a paused peer, `MPI_Waitall` on 4,000 requests returned after 3.3 s, on 40,000 after 4.5 s, and on 100,000 after
6.6 s (P4, M10).

**Cause.** The job fails on time. Each request then takes about 30 µs to get its own error, which is thrown and caught several times on
its way from the step to the status.

**Fix.** Fewer throws would only move the limit. So a call on an array stops after 4,096 failures, and gives the rest `MPI_ERR_PENDING`, as MPI allows.
The library's own thread, which held the table of requests while it failed each, stops with the job.

**Cost.** A program must call again for the requests that are left pending.

**Test.** `Paused.AmongVeryManyRequests`, under both MPIs, and `mpi.an_error_among_100000_requests_comes_in_time`.
