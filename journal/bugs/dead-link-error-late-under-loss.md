# Under heavy loss, the error for a dead link can take 7 s

**Found by** the simulator: 1 of 13,600 fresh seeds of `entangled_faults` (2000007531).

**How it shows.** One link of three nodes dies, on a network with 10% loss and queues of 24 kB. The alarm comes 6.2 s later, and the error after 6.9 s (P4).

**Open.** It has not been traced, and no fix has been tried. The short queues may have overflowed, which puts the error off by design.

**Test.** `sim.entangled_faults.dead_link_under_loss` expects the failure. Its schedule has since shifted, so it is skipped. None of 25,000 fresh seeds shows the bug, which is too few to call it gone.
