# A replaced writer keeps the next checkpoint off the disk

**Found by** an independent tester (a model).

**How it showed.** Node 1's writer died while it wrote step 20. Neither that nor step 30 was written until the checkpoint after them.

**Cause.** The new writer lacked step 20 and went on to 30. The other nodes still awaited 20. A failed write did the same.

**Fix.** [A rank keeps what its writer must know](writer-lost-near-the-end-drops-last-checkpoint.md). And a node that sees another skip a checkpoint follows it to the newest.

**Cost.** Two more listings for each look while the disk is behind.

**Test.** `restart.disk_writers.Waits`.
