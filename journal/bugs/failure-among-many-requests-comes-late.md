# With many thousands of requests in progress, `MPI_Waitall` reports a fault after more than 5 s

**Found by** an independent tester (a model), part: the OpenSHMEM and MPI fixes.

**How it showed** With 20,000 persistent requests and a paused peer, the error came after 6 to 8 s. 0.4.0 had it after 3.2 s, but only
because its `MPI_Startall` [took minutes](many-persistent-requests-stall-startall.md), and so met the failure itself.

**Cause** The job fails on time. `MPI_Waitall` then ends each request in turn, and each makes a pass that looks for the verdict on all
steps that are left. A profile has most of the time in `Steps::settle`, `Steps::close` and `Connection::close`.

**Fix** The first call that finds the job over still makes its pass, which reads the verdict on every step. Leaving that one out
[splits survivors](many-plans-overflow-verdict-and-split-survivors.md). The verdict is final by then, so if 1,024 steps or more are left
undecided, later passes no longer visit them. Closing a step needs no search any more: it knows its place in the list of steps with blocks,
and a socket that has halted tidies no queues. The same 20,000 requests now end 0.6 s after the job has failed, where they took 13 s on
the same busy machine.

A second tester (a model) showed that one search was left, among the queued steps of one team: 40,000 `MPI_Ialltoall` on one communicator
had their error after up to 9 s. A step now knows its position there too, and they take 4.5 s.
[With yet more it is still late](each-failed-request-delays-the-error.md).

**Tried** Only letting later passes keep their breaks left 4 s, since passes still took half of the time and each close searched three lists.

**Cost** A rank whose job has failed keeps its socket's records of open steps until its last handle is gone. Each failed request still
takes about 30 µs for its error.

**Test** `system.LargeCrowd` holds the processor time for 20,000 failures under 1 s, where it was 12 s, and then asks for a step that the
verdict has committed. It also fails 30,000 steps of one team, newest first, in under 3 s, where that took 27 s.
