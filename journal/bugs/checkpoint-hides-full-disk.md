# A checkpoint swallowed a failed flush

**Found by** an independent tester (a model), part: restarts.

**How it showed** On a full disk, a program that checked every `fprintf` and its `fclose` exited 0 with 256 of
1,000 lines.

**Cause** The checkpoint ignored the result of `fflush`, after which glibc drops the buffer.

**Fix** A failed flush of a C stream, a standard C++ stream or a Fortran unit aborts the job, and names the
file and the cause. An error that left the job usable would not do: the bytes are gone, so a second call would
succeed. libgfortran reports no failed flush, so `errno` is read. A closed descriptor does not count.

**Cost** A full disk uses up restarts.

**Test** `restart.checkpoints.Output`: `test_that_cannot_be_flushed_ends_the_attempt_without_a_checkpoint`,
`restart.registered.Losses` and `restart.units.FullDisks`.
