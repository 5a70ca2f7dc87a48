# The wait for a first echo can put an error just past 5 s

**Found by** an independent tester (a model), part: the fix of [lossy-verdict-splits-survivors](lossy-verdict-splits-survivors.md).

**How it shows.** One of three nodes falls silent, and a second node's engine is paused until 4.6 s after that. In 4 of 60 jobs the third had
its error after 5.07 to 5.13 s (P4), and in none of 60 before that fix.

**Cause.** By reading: an echo that comes late in that wait counts as progress, which starts further waits.

**It no longer shows,** though no change aimed at it. In 18 real jobs of today's code the slowest error took 4.82 s, and in 18 of 0.5.0 it took 4.80 s. In 2,000 simulated
ones it takes 4.92 s. A guess is that the [shorter last floods](../agreed-verdict.md#repairs-on-a-shallow-port) made up for the wait.

**Test.** `sim.late_echo.1` sets up these faults, and allows no late error. It has never been seen to fail. It replaces an expected failure that was always skipped.
