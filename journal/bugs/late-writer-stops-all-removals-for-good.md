# A late writer stops all removals for good

**Found by** an independent tester (a model).

**How it showed.** After a slow disk and a kill, no later run removed anything, and the disk filled. Nothing was printed.

**Cause.** Node 0 renamed an abandoned `checkpoint-X` to `tmp-checkpoint-X`, and a late node made `checkpoint-X` again. Each later rename failed with `ENOTEMPTY`, which ended the removal and was not reported.

**Fix.** What has been renamed is removed before the next renames, as well as after them. A failure [holds up nothing else](one-protected-checkpoint-stops-all-removals.md). `ENOTEMPTY` and `EBUSY` are reported once they have outlasted a checkpoint.

**Cost.** One more listing for each removal.

**Test.** `restart.disk_room.Removals`.
