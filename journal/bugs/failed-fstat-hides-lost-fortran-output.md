# A failed `fstat` hid lost Fortran output

**Found by** an independent tester (a model).

**How it showed.** A full GlusterFS volume refused 15 of 40 MB, and the checkpoint was confirmed.

**Cause.** The volume gave its error to `fstat` too, and the watch ignored a file that it could not identify.

**Fix.** The watch asks only for what the kernel has cached, with `statx`. If that fails too, the write of a shared libgfortran counts as lost.

**Cost.** None.

**Test.** `restart.dropped.Fortran`, case `fstat`.
