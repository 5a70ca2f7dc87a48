# A checkpoint hung while another thread waited in a Fortran READ

**Found by** an independent tester (a model), part: operator.

**How it showed.** A steering thread waited for a line. Under `--max-restarts` the first checkpoint hung on all ranks.

**Cause.** libgfortran's flush of all units takes the lock of each, and the waiting `READ` holds one.

**Fix.** Only units on regular files have a buffer, so only those are flushed, found by their files, and units 0 and 6.

**Open.** If [two units have one file](checkpoint-misses-unit-of-file-opened-twice.md), all units but 5 are still visited,
since libgfortran names only one unit for a file, and no call tells that a unit is busy without waiting for it.

**Test.** `restart.checkpoints.Fortran`, `test_a_thread_that_waits_for_input_holds_up_no_checkpoint`. What is left is
`known.fortran-units-share-a-file`.
