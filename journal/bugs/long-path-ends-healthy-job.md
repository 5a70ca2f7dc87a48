# Jobs without a fault ended on paths with seconds of delay

**Found by** an independent tester (a model), on real processes.

**How it showed**. At a delay of 2.5 s on 32 nodes, or of 5 s, a node or link was called silent. The old code ends 6
of 15 jobs of `far_apart`. The new suite `links_in_overload` also ended a job behind 350 kbit/s both ways before any
fault struck.

**Cause**. A proof takes several hops, and was allowed one delay. Each answer put off the next full probe, so a
connection's silence reached two round trips, and was allowed one. And a node behind a port that is slow both ways
got word of its way out only through its way in, by when that word counted as stale.

**Fix**. Where several nodes hear late, a proof is allowed the delay for each hop. An answer that took over 2 s puts
no probe off. A node takes the queue that a heartbeat reports as of when that was sent.

**Cost**. On such paths a fault far away in the graph is found later by those delays.

**Test**. `sim.far_apart.1`, `sim.links_in_overload.slow_both_ways`.
