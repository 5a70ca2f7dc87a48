# A checkpoint hung while another thread waited in a Fortran READ

**Found by** an independent tester (a model), part: operator.

**How it showed.** A steering thread waited for a line. Under `--max-restarts` the first checkpoint hung on all ranks.

**Cause.** libgfortran's flush of all units takes the lock of each, and the waiting `READ` holds one.

**Tried and failed.** Finding units by their files. If two units had one file, all but 5 were still visited, and a
`READ` on a named pipe still held up the checkpoint.

**Fix.** The checkpoint [reads from libgfortran](checkpoint-misses-unit-of-file-opened-twice.md) which units were last written to, and
touches no other.

**Cost.** That of [reading the records of units](checkpoint-misses-unit-of-file-opened-twice.md).

**Test.** `restart.checkpoints.Fortran` (`test_a_thread_that_waits_for_input_holds_up_no_checkpoint`) and
`restart.fortran_units.*` (`test_a_read_under_way_holds_up_no_checkpoint`).
