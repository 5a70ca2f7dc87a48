# Brinewave crashed if it resumed with no step left, and took the checkpoint of another grid

**Found by** an independent tester (a model).

**How it showed.** SIGSEGV if the checkpoint was at or beyond `--steps`. A named run with its grid turned went on, and printed a wrong hash.

**Cause.** The report took a percentile of no times. The checkpoint said nothing of the grid, and a turned one has as many bytes. Another `--seed` passed in the same way.

**Fix.** A run with no step left prints its result. The checkpoint names grid and seed, and one that differs or lies beyond `--steps` is refused. A checkpoint of 0.5.0 names neither, and is still taken.

**Cost.** None.

**Test.** `brinewave.resumes`.
