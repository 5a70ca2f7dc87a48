# A reused inode hides lost Fortran output

**Open.** No fix was tried.

**Found by** an independent tester (a model).

**How it shows.** A cut file is packed by `gzip`, and a scratch file gets its inode. The checkpoint is confirmed.

**Cause.** The watch knows a file only by device and inode, so the scratch file's deletion excuses the failure.

**Test.** None.
