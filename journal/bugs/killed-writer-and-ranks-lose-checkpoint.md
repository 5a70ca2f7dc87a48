# A job of one node lost a checkpoint if its writer and then a rank were killed

**Found by** an independent tester (a model).

**How it showed.** The writer was killed before it had written a confirmed checkpoint, and a rank before its next call. The next run got the checkpoint before. So did a larger job whose writers were all killed.

**Cause.** [Only ranks replace a writer](writer-lost-near-the-end-drops-last-checkpoint.md), and nothing else knew where the pieces lay.

**Fix.** Under `landfall run`, each writer has a backup: the same program, which is told the same and touches no disk. When the ranks have ended, it waits for the writer, and does the work if that one has not.
We had thought that the launcher must start writers. But it holds pieces only under `--max-restarts`, and would have needed a second copy of their protocol.

**A slip.** The backup first took any shutdown of the writer's socket for finished work. Another fix then made every writer shut its reading side, and the test caught the two together. Only both sides count now.

**Cost.** One more idle process for each node, and two or three more local packets for each rank and checkpoint.

**Test.** `restart.disk_faults.Backups`.
