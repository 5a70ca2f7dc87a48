# A checkpoint in the list of a Fortran PRINT hung

**Found by** an independent tester (a model), part: clients.

**How it showed** `print *, advance()`, where the function takes a checkpoint, hung under `--max-restarts`. In a `WRITE` to standard
error it would have hung under any launcher.

**Cause** `FLUSH` waits for the unit's lock, which the thread's own statement holds. The module also flushed unit 0 itself, only
so that a static libgfortran would have `FLUSH`.

**Fix** A unit whose lock names the calling thread is flushed through its stream's own method, which that lock makes safe. The
statement under way is left alone. The module names `FLUSH`, but no longer runs it.

**Cost** Two system calls for each unit that was written to. That method cannot reach the queue of an asynchronous unit, or the
line that an earlier `WRITE` began on a formatted stream. In a statement on such a unit the checkpoint fails, and says why. So it does
where it would [tear a record](checkpoint-within-unformatted-write-tears-record.md).

**Test** `restart.fortran_units.*` (`test_a_write_may_take_a_checkpoint_in_its_list` and the next).
