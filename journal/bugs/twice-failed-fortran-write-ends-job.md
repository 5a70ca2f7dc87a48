# A Fortran write that fails twice and then succeeds ends the job

**Open.** No fix was tried.

**Found by** an independent tester (a model).

**How it shows.** The disk is full for two records. libgfortran writes both later, but the checkpoint ends the job. 0.5.0 went on.

**Cause.** [The watch](mended-fortran-write-ends-job.md) does not take the second failed try for a repetition.

**Test.** The expected failure `known.twice-failed-fortran-write-ends-job`.
