# A node that had lost all the others in turn blamed itself

**Found by** the simulator: 1 of 7,000 fresh seeds of `overlaps` (1910003754).

**How it showed.** One of three nodes crashed, and 2.3 s later a second was cut off. The third said "node 2 is cut off: it has heard neither node 0 nor any other for 3s".
It had been alone for only 2.1 s, and it was the first node that it had missed for too long (P4).

**Cause.** When its lease ran out, a node that had heard nobody for over 2 s blamed itself, since the oldest proof may only have come through a queue.

**Fix.** It does not if it has missed some node for over 2 s in which it was itself heard.

**Cost.** None.

**Test.** `sim.lost_in_turn.1`. Without the fix, 653 of 2,000 of its schedules fail.
