# A checkpoint crashed beside a thread that wrote Fortran files

**Found by** a model that put [the new flush](checkpoint-misses-unit-of-file-opened-twice.md) under stress. The one before had it too.

**How it showed** One thread made file names by internal writes, and opened, wrote and closed the files. Within 3,000 checkpoints
of the other thread, most runs ended with SIGSEGV.

**Cause** `FLUSH` waits for the unit's lock. If the unit has been closed meanwhile, it looks the number up again. An internal
write has taken that by then, and left a unit without a stream.

**Fix** A `NEWUNIT` on a regular file is flushed by `INQUIRE(FILE=, SIZE=)`, which finds, locks and flushes in one call. If that
misses, the unit is flushed by number only if a second walk shows the same one.

**Tried and failed** Knowing the same unit by its number and descriptor, over eight walks: the next `OPEN` gets both. Holding
the lock by a `READ` that fails: on the remains of an internal write that would open a file. Every exported call that
empties a unit's line buffer finds the unit by its number, and none checks for a stream. To take the unit's lock directly is a
write to memory that `CLOSE` may have freed.

More, in thought only. To know the lock of the tree would not help: `FLUSH` takes it itself, so it must be let go before the
look-up, and the function behind `FLUSH` is hidden in the shared library. To catch the fault needs a handler for the whole
process. To leave out units on pipes that have no buffer would hide a write to them that has failed.

**Test** `restart.fortran_units.*` (`test_another_thread_may_write_files`).

**Closed** for the units that are still flushed by number: those on a pipe, with a shared file, asynchronous, or within a line. The checkpoint
[catches the fault](../output-at-checkpoints.md) after all, and unlocks the record. The test is `test_another_thread_may_close_a_newunit_and_use_its_number`.
