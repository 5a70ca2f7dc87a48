# The verdict never ended if a path passed its summaries but dropped a decision

**Found by** an independent tester (a model), part: the fixes of failure detection.

**How it showed**. No error and no exit, in a loop of reductions. Either a path began to drop datagrams over 1,000
bytes, or a link died in a network that takes only 1,280 and the reduction had 1 KiB.

**Cause**. `slow-network-splits-survivors.md` made the verdict wait while a member is on its way to the same state, and
took each new echo for that. A member that never gets the decision echoes for ever. It never got it because an alarm
with the largest decision has 1,310 bytes, and was cut only while a guess of the path's MTU lasted.

**Fix**. Alarms and heartbeats never exceed 1,280 bytes. A verdict that drags on also tries fragments no larger than its
summaries, so that both ends of a shrunk link still fail the same step. And it stops waiting when no member has learnt anything for 1 s, or
on a slow network for 3 s and four times the queue.

Fragments of 576 bytes were tried first. At an MTU of 560 that limit on the wait then ended 42 of 1,000 jobs after 5.5 s.
With the smaller fragments no suite reaches it, so it has no test of its own.

**Cost**. A verdict that takes over 150 ms sends more datagrams.

**Test**. `sim.narrow_link.1`. The judge of P6 no longer excuses a link that passes 408 bytes.
