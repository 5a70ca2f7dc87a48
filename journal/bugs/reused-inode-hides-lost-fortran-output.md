# A reused inode hid lost Fortran output

**Found by** an independent tester (a model).

**How it showed.** A cut file was packed by `gzip`, and a scratch file got its inode. The checkpoint was confirmed.

**Cause.** The watch knew a file only by device and inode, so the scratch file's deletion excused the failure.

**Fix.** It learns of the removal through inotify, and takes no later file for that one.

**Cost.** One inotify instance in a rank that has had a failed write. It sees only a removal on the same machine.

**Test.** `restart.dropped.Fortran`, case `packed`. Without the fix it fails on ext4, unless another process takes the inode first.
