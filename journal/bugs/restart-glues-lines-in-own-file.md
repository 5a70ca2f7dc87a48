# A restart continues a line that was cut short in the program's own file

**Found by** a developer (a model), as the rest of [the same fault in `stdout`](restart-glues-two-lines-of-output.md).

**How it shows.** After a checkpoint, a full buffer is written up to the middle of a line, and the rank is killed. The next attempt appends its first line there. Nothing from before the checkpoint is lost.

**Cause.** Only the program knows what a record of its file is. To cut files back would erase what other ranks or programs have appended, and to write them by lines would cut binary records too. The manual shows how a program cuts its own back.

**Closed.** The program now [registers the file](../output-at-checkpoints.md), and a restore cuts it back.

**Test.** `restart.registered.Restarts`.
