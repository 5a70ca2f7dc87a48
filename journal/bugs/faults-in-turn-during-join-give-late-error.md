# Faults in turn that began during the join gave a late error

**Found by** the simulator: 1 of 4,000 fresh seeds of `in_turn` (1600000934).

**How it showed.** One of 18 engines was paused for 2.4 s as the job joined, and its node was then cut off twice in turn. A
survivor had its error after 7.9 s, not 5 (P4).

**Cause.** While the node was deaf, late copies of what its full socket had dropped made up a queue. So it gave a sign of life, from which the others counted anew.

**Fix.** [Such copies count for nothing](strays-pass-for-hearing.md).

**Test.** `sim.in_turn.strays_in_the_join`, and `sim.strays_in_turn.late_error`, which aims at it.
