# A later writer takes a damaged checkpoint for a whole one

**Found by** an independent tester (a model).

**How it showed.** A restore passed over a damaged checkpoint. The next writer, as after a restart from memory, reported that one as on disk, and removed the whole one before it.

**Cause.** Only the first writer's memory knew of the damage.

**Fix.** A restore leaves the empty file `passed-over` there. Writers do not count such a checkpoint. Restores still try it, and remove the file if it has been mended.

**Cost.** None. Damage that no restore has met is still unknown, since a writer reads no pieces.

**Test.** `restart.disk_room.Removals`.
