# After a checkpoint, the WAIT for a failed asynchronous transfer never returned

**Found by** an independent tester (a model), part: Fortran fixes.

**How it showed** An asynchronous `WRITE` met a full disk, or a `READ` the end of its file. The checkpoint hung, or it succeeded
and the program's `WAIT` hung.

**Cause** `FLUSH` collects the error of such a transfer, and then returns with the unit still locked. The next call on it waits for ever.
Nor did the checkpoint look at the outcome, only at `errno`.

**Fix** A checkpoint flushes only registered units. It first does a `WAIT` on one that is asynchronous, and fails if that takes its `ERR` branch. `IOSTAT` stays 0 there, so a first fix that looked at it confirmed the checkpoint.

**Cost** It also takes the error of a `READ` on a registered unit.

**Test** `restart.units.FullDisks`. An independent reviewer (a model) found that the first version of registered units hung in the same way.
