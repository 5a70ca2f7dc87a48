# A cut during the verdict on a dead link put the error off to 7.7 s

**Found by** the simulator (`entangled_faults` 6955).

**How it showed**. A link died, and just after its alarm a second one cut a node off. That node's error came 7.67 s
after the first.

**Cause**. The verdict's deadline counts from when the victim was last heard. The end of a dead link is heard through
other nodes, so the 3 s that had been spent on the link did not count.

**Fix**. After any alarm for a silent node or link, the victim counts as unheard for at least the silence limit.

**Cost**. Such a verdict waits 1.6 s for a member that has fallen silent, as after other silences, and not 4.6 s.

**Test**. `sim.entangled_faults.cut_off_in_the_verdict_on_a_link`.
