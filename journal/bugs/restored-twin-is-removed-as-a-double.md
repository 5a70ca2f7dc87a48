# A restored checkpoint is removed as the double of a damaged one

**Found by** an independent tester (a model).

**How it showed.** Two checkpoints had the same step and bytes, and the newer was damaged. A run restored the older, and removed it before its first write. No release had this.

**Cause.** It came with [the removal of doubles](restarts-erase-the-checkpoint-before.md). The writer listed the older as a double when it claimed the folder, and kept that list after the restore.

**Fix.** A restore clears the list, and the two checkpoints that count are never removed, whatever list names them.

**Cost.** None.

**Test.** `restart.disk_room.Removals`.
