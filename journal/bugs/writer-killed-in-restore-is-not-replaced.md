# A writer that is killed in a restore is not replaced

**Found by** an independent tester (a model).

**How it showed.** The job waited for `--startup-timeout`, and then blamed the disk.

**Cause.** Only the node's first rank started writers, and it was already waiting in a collective.

**Fix.** Every rank holds the listening socket, and may start a writer. The writer locks that socket, so a second one exits.

**Cost.** One more descriptor in each rank.

**Test.** `restart.disk_writers.Waits`.
