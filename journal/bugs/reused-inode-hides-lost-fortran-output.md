# A reused inode hid lost Fortran output

**Found by** an independent tester (a model).

**How it showed.** A cut file was packed by `gzip`, and a scratch file got its inode. The checkpoint was confirmed.

**Cause.** The watch knew a file only by device and inode, so the scratch file's deletion excused the failure.

**Fix.** [It learns of the removal](removed-fortran-file-ends-job.md), and takes no later file for that one.

**Cost.** None beyond that fix's. It needs an inotify instance, and a removal on the same machine.

**Test.** The tester's script passes. `restart.dropped.Fortran` has these steps, but did not fail without the fix.
