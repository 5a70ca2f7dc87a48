# A checkpoint broke a Fortran unit that reads a pipe, if the rank held its other end

**Found by** an independent tester (a model), part: the third batch of fixes.

**How it showed.** The batch script had left a descriptor open on the named pipe. The first `read` after a checkpoint
failed with "Illegal seek".

**Cause.** [An earlier fix](checkpoint-leaves-fortran-pipe-output-unflushed.md) took a pipe for output if any one
descriptor could only write.

**Fix.** None may be able to read, unless the pipe is the standard output.

**Since then** the checkpoint [reads from libgfortran](checkpoint-misses-unit-of-file-opened-twice.md) which units to flush.

**Cost.** None.

**Test.** `restart.checkpoints.Fortran` (`test_a_pipe_keeps_its_input_if_the_rank_holds_its_other_end`).
