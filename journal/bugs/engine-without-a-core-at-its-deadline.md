# Survivors differ if an engine waits for a core as its verdict is due

**Found by** [a review](../directed-schedules.md#the-review), and shown on real processes by an independent tester (a model).

**How it showed.** Node 2 of three died when its vote had reached only node 0. Other programs took the core of node 1's engine from 3.05 to 4.85 s. Node 1 failed a step that had succeeded on node 0, in 4 of 4 runs (P6).
Both said "not agreed".

**Cause.** After a silence the whole verdict lies between 3.3 and 4.6 s, and only engines take part. One wait of under 2 s can cover that. If the engine that lacks a decision waits, its ranks give up at 4.75 s.
If the one that has it waits, the others settle without it.

**Open.** After a crash, [the ranks now leave their engine over a second](dying-machine-costs-more-than-a-silent-one.md). For a silence these were weighed, and none was built:

| Option | Why not |
|---|---|
| Ranks wait for an engine that is ready to run | Their error comes up to 1.7 s late, against P4. And it does nothing if the waiting engine is the one with the decision. |
| A rank lends the engine its cores | It helps only if the engine is bound to other cores than the ranks, and those are free. |
| Engines spread their confirmed decisions once any node has been silent for 1.5 s | **This is the way.** A wait that covers the verdict begins after 2.6 s, so every engine has had a turn. But ranks that give up must then find those decisions without their engine. It cannot write them to the slots before the halt: if it lost its core halfway, it would overwrite the result of a later step. So it takes a second place for a decision in each slot, and a rule for it in every call. |

**Test.** `sim.directed.starved_at_deadline`, an expected failure.
