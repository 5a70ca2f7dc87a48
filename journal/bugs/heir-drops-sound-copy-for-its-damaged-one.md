# An heir dropped an intact piece, and kept its damaged copy

**Found by** an independent tester (a model), by reading.

**How it showed.** One byte of a piece was changed in a launcher's memory, and the other holder then left in good order. Every restore said that no intact copy was left.

**Cause.** An heir [keeps one copy of each piece](inherited-pieces-starve-the-restore.md), and that was always the first that it got.

**Fix.** As the bytes arrive, it checks them and its own copies against their checksums. A copy that fails gives way to the next that comes.

**Cost.** The heir reads up to twice the bytes that it is sent, a chunk at a time.

**Test.** `restart.room.DamagedHeirs` and `restart.room.DamagedLeavers`.
