# The upgrade steps did not say that Fortran programs need a new build

**Found by** an independent tester (a model), part: the operator's tools and the upgrade.

**How it showed.** Programs that were linked with 0.4.0 still moved wrong elements, though the changelog said that they need no new build.

**Cause.** The Fortran fixes are in `liblandfall_fortran.a`, of which such a program has its own copy. The shared library sees only
addresses and sizes, and so cannot mend or refuse those calls.

**Fix.** The changelog says to build them again.

**Cost.** That build.

**Test.** None, since only the text was wrong. The tester ran three of the Fortran scripts, which failed when linked with 0.4.0 and passed when built again.
