# After a checkpoint, the WAIT for a failed asynchronous transfer never returned

**Found by** an independent tester (a model), part: Fortran fixes.

**How it showed** An asynchronous `WRITE` met a full disk, or a `READ` the end of its file. The checkpoint hung, or it succeeded
and the program's `WAIT` hung.

**Cause** `FLUSH` collects the error of such a transfer, and then returns with the unit still locked. The next call on it waits for ever.
Nor did the checkpoint look at the outcome, only at `errno`.

**Fix** The checkpoint asks `INQUIRE(PENDING=)` until the unit is idle, which collects no error. If the last transfer was a `READ`,
the unit gets no `FLUSH`, and the error is left to the program. If a `FLUSH` does meet an error, the checkpoint releases the lock and fails.

**Cost** A `READ` that fails after more than a second, or on a pipe or a file that is open twice, can fail the checkpoint, if its unit may also
be written. The bound keeps a thread that is always busy from holding the checkpoint for ever.

**Test** `restart.fortran_units.*`: `test_a_failed_asynchronous_read_is_left_to_the_program` and
`test_a_failed_asynchronous_write_ends_the_attempt`.
