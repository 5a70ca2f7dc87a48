# Moving all lent memory to huge pages at once stalled a step

**Found by** the benchmarks at 64×16.

**How it showed.** A job of six steps on ordinary memory lost 20 to 46 s.

**Cause.** The second loan of a buffer moved every page of it. In a virtual machine one move can take a tenth of a second, presumably while the host supplies the memory.

**Fix.** Each move is timed, and moves get a 32nd of the time. Up to 10 ms of them may come at once, so quick ones still need few steps. Waiting for a later loan would only put the stall off.

**Cost.** Where moves are slow, the gain of huge pages comes later.

**Test.** `unit.HugePagesTest.SlowMovesAreSpreadOverLaterLoans`.
