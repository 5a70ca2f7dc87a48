# `mpiexec` never returned if a rank was stuck between two jobs

**Found by** an independent tester (a model), part: fixes to launching and the tools.

**How it showed.** The others failed to join the second job and exited with 4. The stuck rank was never ended.

**Cause.** No job was open, so they told the launcher that they had finalized.

**Fix.** A rank whose last start-up failed does not say that.

**Cost.** None.

**Test.** `launch.other_launchers.Mpich` (`test_a_failure_ends_the_ranks_that_are_stuck`).
