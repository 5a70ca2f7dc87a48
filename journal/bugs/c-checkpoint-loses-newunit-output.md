# A checkpoint from C or C++ did not flush Fortran's NEWUNIT files

**Found by** an independent tester (a model), part: restarts.

**How it showed** A Fortran model under a C driver kept 40 of 100 lines of its history after a killed rank.

**Cause** libgfortran's flush of all units leaves these out, and only the Fortran module looked for them.

**Fix** The library itself asks libgfortran for the unit of each open file, and flushes it
(`checkpoint/fortran_units.cpp`). It also finds a libgfortran that a plug-in loaded later.

**Since then** the checkpoint [reads from libgfortran](checkpoint-misses-unit-of-file-opened-twice.md) which units to flush.

**Cost** The library knows the start of libgfortran 5's block for INQUIRE, as every compiled Fortran program
does.

**Test** `restart.checkpoints.Fortran`: `test_units_are_flushed_under_a_driver_in_another_language`.
