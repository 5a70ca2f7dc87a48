# With a static libgfortran, a closed unit 0 or 6 makes every checkpoint fail

**Open.** It was found too late for a fix to be tried.

**Found by** an independent tester (a model), part: the last fixes.

**How it shows.** A C or C++ program has `-static-libgfortran` and no `INQUIRE`. Its Fortran code closes one of units 0 and 6, and closes or
redirects the other. Under `--max-restarts` a checkpoint then says that it does not know this version of libgfortran. No release had this.

**Cause.** The layout of a unit is checked on standard output. Without `INQUIRE`, a closed unit cannot be told from one of
another layout (`may_be_open` in `flush_fortran.cpp`). `_gfortrani_find_unit` could tell.

**Test.** `known.static-libgfortran-with-closed-unit-fails-checkpoint`.
