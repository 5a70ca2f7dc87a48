# The wait for a first echo can put an error just past 5 s

**Open.**

**Found by** an independent tester (a model), part: the fix of [lossy-verdict-splits-survivors](lossy-verdict-splits-survivors.md).

**How it shows.** One of three nodes falls silent, and a second node's engine is paused until 4.6 s after that. In 4 of 60 jobs the third had
its error after 5.07 to 5.13 s (P4), and in none of 60 before that fix.

**Cause.** By reading: an echo that comes late in that wait counts as progress, which starts further waits.

**It takes engines that wait for a core.** Without that, the slowest of 2,000 simulated errors takes 4.92 s, and of 18 real ones 4.82 s. With waits of up to 0.1 s, and the
second engine waking 4.61 to 4.68 s after the fault, 27 of 150 are late, by up to 0.1 s.

**Not tried.** Cutting these waits at the deadline would let a node settle while a decision is on its way, which is the split that they were added to prevent.

**Test.** `sim.latest_echo.late_error` expects the failure. `sim.late_echo.1` allows none where waits for a core are short.
