# A queue of large datagrams grew faster than it was believed to, and ended a sound job

**Found by** the simulator, in the control of `pause_hides_queue`.

**How it showed.** A port slowed to 100 kbit/s with megabytes on their way, at an MTU of 9,000. With no fault at all, 29 of 30 jobs ended after 7 to 12 s (P7).
It also caused the split of `hidden_verdict` 55 (P6): the slow node gave up at 6.2 s, and the others' verdict reached it at 10.5 s.

**Cause.** A known queue was believed to grow by at most 0.5 s with each late datagram. These came 0.72 s apart, each that much later than the last. The difference counted as silence.

**Fix.** It may grow by the time since the last late datagram, up to the 1 s that ends a stretch of them.

**Cost.** Behind such a port, the slow node's error waits for the queue, as P4 allows. Of 500 schedules of `hidden_verdict`, 177 name the wrong node, against 168, and none of 4,500 splits.
Seven other suites of slow ports gave the same counts as before.

**What stays.** Below one datagram a second, [the queue is hidden](hidden-queue.md), and the job still ends: `sim.sparse_queue.job_ends` expects that.

**Test.** `sim.growing_queue.1` and `sim.hidden_verdict.slow_node_awaits_the_verdict`.
