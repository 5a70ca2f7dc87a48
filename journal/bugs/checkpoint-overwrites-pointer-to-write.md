# With a static libgfortran, a checkpoint overwrote a pointer to `write`

**Found by** an independent tester (a model).

**Cause.** [The watch on libgfortran](checkpoint-passes-what-libgfortran-dropped.md) changed every relocation that names `write`, also in the program's data.

**Fix.** It changes only the loader's own words.

**Cost.** None.

**Test.** `restart.dropped.Fortran`.
