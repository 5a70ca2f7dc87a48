# A renamed Fortran file hid its failed write

**Found by** an independent tester (a model).

**Cause.** [The watch on libgfortran](checkpoint-passes-what-libgfortran-dropped.md) took a path that no longer leads to the file for a deletion.

**Fix.** A renamed file still counts.

**Cost.** None.

**Test.** `restart.dropped.Fortran`.
