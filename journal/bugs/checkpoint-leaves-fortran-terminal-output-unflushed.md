# A checkpoint did not flush binary Fortran output to a terminal

**Found by** an independent tester (a model), part: clients.

**How it showed** After a killed rank, 4 of 10 lines of an unformatted stream on `/dev/stdout` had arrived.

**Cause** Units were found by their files, and only regular files and pipes counted.

**Fix** The checkpoint [reads from libgfortran](checkpoint-misses-unit-of-file-opened-twice.md) which units were last written to.

**Cost** That of [reading the records of units](checkpoint-misses-unit-of-file-opened-twice.md).

**Test** `restart.fortran_units.*` (`test_a_terminal_is_flushed`).
