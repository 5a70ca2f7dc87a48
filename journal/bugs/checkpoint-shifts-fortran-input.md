# A checkpoint moved or dropped Fortran's input

**Found by** an independent tester (a model), part: operator, as two finds.

**How it showed.** With no fault at all, a model that read its standard input as it stepped gave a wrong total, if that
file had not begun at its start. From a pipe its next `READ` failed.

**Cause.** libgfortran's flush of all units takes input units too, drops what they have read ahead, and seeks by its own
count.

**Fix.** That of [the hang beside a READ](checkpoint-hangs-beside-fortran-read.md): only files that are open for writing
are flushed.

**Since then** the checkpoint [reads from libgfortran](checkpoint-misses-unit-of-file-opened-twice.md) which units to flush.

**Cost.** That of [reading the records of units](checkpoint-misses-unit-of-file-opened-twice.md).

**Test.** `restart.checkpoints.Fortran`, `test_a_checkpoint_leaves_the_input_where_it_is`.
