# With a static libgfortran, a closed unit 0 or 6 made every checkpoint fail

**Found by** an independent tester (a model), part: the last fixes.

**How it showed** A C or C++ program had `-static-libgfortran` and no `INQUIRE`. Its Fortran code closed one of units 0 and 6, and closed or
redirected the other. Under `--max-restarts` a checkpoint then said that it did not know this version of libgfortran. No release had this.

**Cause** The layout of a unit is checked on standard output. Without `INQUIRE`, a closed unit could not be told from one of
another layout.

**Fix** Such a program is asked through `_gfortrani_find_unit`, by which it is already flushed. That call also lets each walk of the
units wait for an `OPEN` or `CLOSE` under way, as `INQUIRE` does in other programs. A stripped program has neither, and is
told which linker flags it needs.

**Cost** None.

**Test** `restart.checkpoints.Fortran` (`test_a_static_library_without_an_inquire_may_close_a_standard_unit`).
