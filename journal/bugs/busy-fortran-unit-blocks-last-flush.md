# A busy Fortran unit blocks a PE's last flush

**Open.** No fix was tried.

**Found by** an independent tester (a model).

**How it shows.** A PE computes within `print *, energy()` as the job ends. It stays for 10 s, and its other units may stay unflushed. 0.5.0 ended in time, but flushed no unit.

**Cause.** The flush takes the units in turn, and waits at the busy one. It is tried twice, for 5 s each.

**Test.** The expected failure `known.busy-fortran-unit-blocks-last-flush`.
