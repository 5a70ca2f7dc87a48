# A node that has lost all the others in turn may blame itself

**Open.** No fix was tried.

**Found by** the simulator: 1 of 7,000 fresh seeds of `overlaps` (1910003754).

**How it shows.** One of three nodes crashes as the job joins, and 2.3 s later a second is cut off. The third has its error in time, but
that says "node 2 is cut off: it has heard neither node 0 nor any other for 3s". It has been alone for only 2.1 s, and it was the first
node that it had missed for too long (P4).

**Cause.** When its lease runs out, a node that has heard nobody for over 2 s blames itself, since the oldest proof may only have come
through a queue. [It cannot tell](hidden-queue.md) its own cut from the loss of all others.

**Test.** `sim.overlaps.last_node_blames_itself` expects the failure.
