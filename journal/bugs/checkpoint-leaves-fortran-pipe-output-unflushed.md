# A checkpoint did not flush binary Fortran output to a pipe

**Found by** an independent tester (a model), part: the second batch of fixes.

**How it showed.** With `| gzip` behind the launcher, 40 of 100 steps were left after a killed rank.

**Cause.** [An earlier fix](checkpoint-hangs-beside-fortran-read.md) took only regular files to have a buffer.

**Tried and failed.** Counting a pipe if the rank held an end of it that could only write. That missed a named pipe
that was opened without an `action`, which by its descriptor looks like one that is read.

**Fix.** The checkpoint [reads from libgfortran](checkpoint-misses-unit-of-file-opened-twice.md) which units were last written to.

**Cost.** That of [reading the records of units](checkpoint-misses-unit-of-file-opened-twice.md).

**Test.** `restart.checkpoints.Fortran` (`test_binary_output_to_a_pipe_is_flushed`) and `restart.fortran_units.*`
(`test_pipes_are_flushed`).
