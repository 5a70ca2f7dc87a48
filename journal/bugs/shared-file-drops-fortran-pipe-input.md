# A checkpoint dropped Fortran's piped input if a written file was open twice

**Found by** an independent tester (a model), part: the fixes to checkpoints.

**How it showed.** With a history that was open to write and to read, or with `3>&1`, a model that read a pipe gave a total of 55
for 5050, and status 0.

**Cause.** [The search for a shared file's units](checkpoint-misses-unit-of-file-opened-twice.md) flushed all that it found, and
a flush drops what was read ahead.

**Tried and failed.** Flushing only units that may write, and whose descriptor is a regular file's. A static libgfortran
without `FNUM` does not tell the latter, and still lost input.

**Fix.** The checkpoint [reads from libgfortran](checkpoint-misses-unit-of-file-opened-twice.md) which units were last written to.

**Cost.** That of [reading the records of units](checkpoint-misses-unit-of-file-opened-twice.md).

**Test.** `restart.checkpoints.Fortran` (`test_a_pipe_keeps_its_input_if_units_have_the_same_file`) and
`restart.fortran_units.Static` (`test_pipes_keep_their_input`).
