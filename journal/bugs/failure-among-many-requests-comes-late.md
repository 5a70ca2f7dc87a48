# With many thousands of requests in progress, `MPI_Waitall` reports a fault after more than 5 s

**Found by** an independent tester (a model), part: the OpenSHMEM and MPI fixes.

**How it showed** With 20,000 persistent requests and a paused peer, the error came after 6 to 8 s. 0.4.0 had it after 3.2 s, but only
because its `MPI_Startall` [took minutes](many-persistent-requests-stall-startall.md), and so met the failure itself.

**Cause** The job fails on time. `MPI_Waitall` then ends each request in turn, and each makes a pass that looks for the verdict on all
steps that are left. A profile has most of the time in `Steps::settle`, `Steps::close` and `Connection::close`.

**Open.** No fix was tried in code. A pass after the failure cannot simply be left out: that
[splits survivors](many-plans-overflow-verdict-and-split-survivors.md). It would have to settle only the caller's own step. The earlier fix stays,
since a stall of minutes without any fault was worse.

**Test** `known.failure-among-many-requests-comes-late`.
