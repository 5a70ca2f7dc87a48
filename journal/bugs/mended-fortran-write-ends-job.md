# A Fortran write that failed, and was later repeated, ends the attempt

**Open.** It is a cost of [watching those writes](checkpoint-passes-what-libgfortran-dropped.md). No fix has been built.

**Found by** an independent tester (a model).

**How it shows.** The disk is full for one `flush`, and libgfortran writes that line with the next. The file is whole, but the checkpoint fails. 0.5.0 let it pass.

**Cause.** The watch knows only that a write has failed. It does not follow whether later ones have made up for it.

**Test.** The expected failure `known.mended-fortran-write-ends-job`.
