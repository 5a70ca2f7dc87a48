# On a disk without inodes, a rank that was killed after leaving left its run "finished"

**Found by** the author of [the fix for other disks](death-after-leaving-counts-as-finished.md) (a model).

**How it showed.** Without `landfall run`, the results were missing and the same line was refused.

**Cause.** The files that await the ranks could not be made, so the mark counted at once.

**Fix.** The writer renames the claim's `owner`, of which the lease has a copy, to a name that counts the ranks without a file. Each of them renames it to the next lower number, and the last gives it its name back.
A rank that loses a race tries the lower numbers, so no listing need be fresh.

**Not chosen.** To make no mark, since [every run that ends on such a disk would stay unfinished](run-that-ends-on-full-disk-stays-unfinished.md).

**Cost.** Each rank opens its file before it removes it. On such a disk it may need as many renames as there are ranks. A file server that reports a rename as failed though it has done it lets a rank count twice. If the only claim is one without a copy, there is no counter, and the job warns.

**Test.** `restart.exits.FullDisks`.
