# An OpenSHMEM put to oneself needed as much memory again

**Found by** an independent tester (a model), part: the second batch of fixes.

**How it showed.** A large put from ordinary memory ended a job under limits in which 0.4.0 ran it.

**Cause.** [An earlier fix](second-mapping-gives-stale-blocks.md) took all ordinary memory for a possible second address.

**Fix.** From 1 MiB on, `/proc` says whether it is one.

**Cost.** A read of the process's maps for each such call.

**Test.** `SecondAddress.LargeOrdinaryMemoryTakesNoCopy` in `tests/system/`.
