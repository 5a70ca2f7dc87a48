# On a path of over a second, the error for a paused rank may name only its node

**Open.** It has not been traced, and no fix has been tried.

**Found by** the simulator: 2 of 2,500 fresh seeds of `long_path` (1600001484 and 1600002194).

**How it shows.** With a delay of 1.3 s, a rank is paused for just under 4 s. The job ends, and that rank's own error says
that its node has gone unheard, where P4 promises the rank's name.

**Test.** `sim.long_path.paused_rank_is_not_named` expects the failure.
