# Damaged memory hid a good disk

**Found by** an independent tester (a model).

**How it showed.** One changed bit in a one-node job's checkpoint used up all restarts, though that step was whole on disk.

**Cause.** The ranks read the disk only if the launcher held nothing.

**Fix.** A restart that finds no intact copy of a piece goes back to the disk. If that has nothing, the error is as before.

**Cost.** None.

**Test.** `restart.owners.Restarts`, `test_damaged_memory_gives_way_to_the_disk`.
