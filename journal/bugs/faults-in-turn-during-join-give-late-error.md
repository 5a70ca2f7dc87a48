# Faults in turn that begin during the join may give a late error

**Open.** No fix has been tried.

**Found by** the simulator: 1 of 4,000 fresh seeds of `in_turn` (1600000934).

**How it shows.** One of 18 engines is paused for 2.4 s as the job joins, and its node is then cut off twice in turn. A
survivor has its error after 7.9 s, not 5 (P4).

**Cause.** It is [stray copies that pass for hearing](strays-pass-for-hearing.md). While the node is deaf, late copies of what it missed keep coming,
and at 3.3 s make up a queue of 0.15 s. So it gives a sign of life, from which the others count anew.

**Test.** `sim.in_turn.late_error_in_the_join` expects the failure.
