# A checkpoint did not flush binary Fortran output to a pipe

**Open.** A named pipe that is opened without `action="write"` is not flushed, which 0.4.0 did for numbered units. It looks
like one that is read, and there a flush loses input without any fault.

**Found by** an independent tester (a model), part: the second batch of fixes.

**How it showed.** With `| gzip` behind the launcher, 40 of 100 steps were left after a killed rank.

**Cause.** [An earlier fix](checkpoint-hangs-beside-fortran-read.md) took only regular files to have a buffer.

**Fix.** A pipe counts too, if the rank holds an end of it that can only write.

**Cost.** None.

**Test.** `restart.checkpoints.Fortran` (`test_binary_output_to_a_pipe_is_flushed`). What is left is
`known.fortran-output-to-named-pipe`.
