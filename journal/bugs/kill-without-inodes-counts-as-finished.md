# On a disk without inodes, a rank that is killed after leaving leaves its run "finished"

**Open without `landfall run`.** The job warns as it leaves.

**Found by** the author of [the fix for other disks](death-after-leaving-counts-as-finished.md) (a model).

**Cause.** The files that await the ranks cannot be made, so the mark counts at once.

**Not chosen.** To make no mark then, since [every run that ends on such a disk would stay unfinished](run-that-ends-on-full-disk-stays-unfinished.md).
To count the ranks in the mark's name would need no inode, but all ranks would race to rename one file. That was not built.

**Test.** `known.kill-without-inodes-counts-as-finished`.
