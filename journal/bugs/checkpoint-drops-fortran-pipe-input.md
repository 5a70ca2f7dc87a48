# A checkpoint dropped Fortran input that was read ahead from a pipe

**Found by** an independent tester (a model), part: operator.

**How it showed.** The first `READ` after a checkpoint failed with "Illegal seek".

**Cause.** Units that read were flushed too, and libgfortran then drops their buffer.

**Fix.** That of [the shifted input](checkpoint-shifts-fortran-input.md).

**Cost.** That of [reading the records of units](checkpoint-misses-unit-of-file-opened-twice.md).

**Test.** `restart.checkpoints.Fortran`, `test_a_checkpoint_leaves_the_input_where_it_is`.
