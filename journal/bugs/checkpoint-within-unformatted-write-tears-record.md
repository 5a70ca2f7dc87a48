# A checkpoint in the list of an unformatted WRITE left a torn record

**Found by** an independent tester (a model), part: the Fortran fixes.

**How it showed** With `write (log) step, advance()` and a later crash, the next attempt appended behind half a record. Only 10 of 99
could be read, and the status was 0.

**Cause** [The flush of a unit that the thread holds](checkpoint-within-fortran-print-hangs.md) wrote its whole buffer, with the open
record's start. 0.4.0 hung there.

**Fix** The checkpoint fails and says why, if the file is unformatted and has no direct access. The buffer does not show where
the statement began, so the earlier records cannot be flushed alone.

**Cost** Such a program must call the function before the `write`. The tester's script, which wants all 99 records, now ends with that error.

**Test** `restart.fortran_units.*`: `test_a_checkpoint_does_not_tear_an_unformatted_record`. The test of checkpoints in a `write`'s list had a sequential file,
and so demanded the bug. It has one with direct access now.
