# Under `mpirun`, a failing PE with an idle thread costs the others their destructors

**Open.** No fix was tried.

**Found by** an independent tester (a model).

**How it shows.** One PE returns 3. The others are killed before their destructors, without the warning that 0.5.0 gave.

**Cause.** A PE with another thread [does not stay](failing-pe-lingers-after-its-destructors.md), and the others wait before their handlers.

**Test.** None.
