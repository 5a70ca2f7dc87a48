# A checkpoint did not flush Fortran's standard output under another number

**Found by** an independent tester (a model), part: clients.

**How it showed** With `GFORTRAN_STDOUT_UNIT=7` and `> log 2>&1`, 4 of 10 lines were left after a killed rank.

**Cause** `INQUIRE` named unit 0 for the log, and the flush of the standard units had 6 and 0 built in.

**Fix** The checkpoint [reads from libgfortran](checkpoint-misses-unit-of-file-opened-twice.md) which units were last written to.

**Cost** That of [reading the records of units](checkpoint-misses-unit-of-file-opened-twice.md).

**Test** `restart.fortran_units.*` (`test_standard_output_is_flushed_under_another_number`).
