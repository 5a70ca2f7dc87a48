# Under heavy loss, the error for a dead link can take 7 s

**Found by** the simulator: 1 of 13,600 fresh seeds of `entangled_faults` (2000007531).

**How it shows.** One link of three nodes dies, on a network with 10% loss and queues of 24 kB. The alarm comes 6.2 s later, and the error after 6.9 s (P4).

**Cause.** The proofs of the link's two ends go round by the third node, and are lost more often there. A gap of 0.7 s in them looks like a pause of that end, so the link's 3 s begin anew.
With three times that allowance, two of three late errors in 1,000 schedules of `lossy_dead_link` came in time. The third was not traced.

**Open.** A longer allowance would add a real pause to a harmless cut of the link, which breaks P7.

**Test.** `sim.lossy_dead_link.late_error` expects the failure. It loses a quarter of all datagrams, since at a tenth only 1 of 10,000 schedules shows it.
