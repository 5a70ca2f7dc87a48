# A suspended job blamed a link on waking, if only some engines had stopped

**Found by** an independent tester (a model), part: faults.

**How it showed**. All ranks were stopped for 5 s, with half of the engines. On waking: "has not answered full-size
datagrams".

**Cause**. A running lane counted its wait through the suspension. That was taken off the job's clock, which had
stood still, so the wait seemed to reach back into the healthy time.

**Fix**. A beat in which the job's clock stands still starts the count for every link again.

**Cost**. The wait on a link that is really dead counts afresh after a suspension, so its error comes later.

**Test**. `unit.LeaseOfNode.CountsNoWaitOfALaneThroughASuspension`. `sim.suspension` now also stops only some
engines.
