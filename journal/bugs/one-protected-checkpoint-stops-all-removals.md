# One protected checkpoint stops all removals

**Found by** an independent tester (a model).

**How it showed.** One old checkpoint was write-protected. All later ones then stayed too, until the disk was full. On GlusterFS with 256 clients, one stale handle had done the same.

**Cause.** The loops that rename and remove ended at their first error, and the oldest name came first.

**Fix.** Each folder and each file is tried alone. Each cause is printed once.

**Cost.** None. What cannot be removed keeps its room.

**Test.** `restart.disk_room.Removals`.
