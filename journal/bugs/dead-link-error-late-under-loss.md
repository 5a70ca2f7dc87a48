# Under heavy loss, the error for a dead link can be late

**Open in part.** At 25% loss, 1 of 1,500 errors is late, where about 10 were.

**Found by** the simulator: 1 of 13,600 fresh seeds of `entangled_faults` (2000007531).

**How it showed.** One link of three nodes died, on a network with 10% loss. The error came after 6.9 s (P4).

**Cause.** The proofs of the link's two ends go round by the third node, and are lost more often there. A gap of 0.7 s in them looks like a pause of that end, so the link's 3 s begin anew.
A longer allowance would add a real pause to a harmless cut of the link, which breaks P7.

**Fix.** A node that hears of a contact only through others says so. It and its contacts then beat twice as often, unless they see a queue or a port that overflows.

**Cost.** Those heartbeats, for as long as the link is dead.

**Test.** `sim.lossy_dead_link.1`. `sim.lossy_dead_link.late_error` expects the one that is left.
