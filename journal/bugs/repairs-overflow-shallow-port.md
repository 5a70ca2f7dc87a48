# The verdict's repairs overflowed a slow port with a shallow queue

**Found by** an independent tester (a model), part: the fix of [lossy-verdict-splits-survivors](lossy-verdict-splits-survivors.md).

**How it showed.** Eight nodes had ports of 1 Mbit/s that queue 6 kB. Two reduced 1 KiB in 16 teams, and another fell silent. In 19
of 24 jobs, some steps succeeded on one survivor and failed on the other (P6).

**Cause.** One missed flood turned the repairs on, and only a long queue turned them off. A shallow port drops instead, so the
repeats caused the loss that they answered, and took the summaries with them.

**First fix.** A missed flood counts only if no heartbeat of its sender has ever come within 30 ms. On a shorter path eight floods fill
a round trip, and asking again is quick. One end's word is enough, since a clock that lags hides the delay in one direction.

**Cost.** On a short path the verdict is as it was before the repairs: at such a port the error takes 6 to 8 s
([late-errors-behind-slow-port](late-errors-behind-slow-port.md)). A path that becomes long later gets no repairs.

**What that left.** A path that is both long and shallow still got them. With 40 ms of delay added, survivors differed in one team in 2 of 12
jobs, and in none of 12 before the repairs. They stayed, since without them 6 of 16 jobs split under heavy loss. With 60 teams or more, such a port
split survivors before the repairs too.

**Second fix.** The repairs are [paced and back off](../agreed-verdict.md#repairs-on-a-shallow-port), and the summaries are smaller. The first fix is deleted.

**Third fix.** A member whose floods a port had dropped for 0.35 s was refused for good, as a latecomer. Its heartbeats now count too. That
was every split that was left at 1 Mbit/s.

**Fourth fix.** The verdict still sent every decision in doubt to every member, which split steps at 400 kbit/s and less. Once a port overflows, it now
[clocks itself](../choked-verdict.md), and sends a decision only to the nodes that request it. The error is [still late](late-errors-behind-slow-port.md) there.

**Test.** `unit.LossyVerdict.RepairsAtOnePaceForAllContacts`, `unit.AgreedVerdict.RefusesOnlyAMemberWhoseHeartbeatsHaveStoppedToo`,
`unit.ChokedVerdict` and `network.ChokedPorts`. The suites `shallow_verdict`, `choked_verdict*` and `policed_verdict` expect late errors, and no split.
