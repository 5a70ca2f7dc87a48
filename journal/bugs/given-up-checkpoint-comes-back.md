# A checkpoint that a restart had given up came back from the disk

**Found by** an independent tester (a model), part: the record.

**How it showed.** A rank crashed within checkpoint 20, after its keeper had its piece and before its launcher had. The restart went
back to step 10, and cut the output. All processes were then lost, and the same line restored step 20. It was refused for good, or cut a file within a record and ended with 0.

**Cause.** Launchers and writers judged an unconfirmed checkpoint differently. The launchers take the newest that all of them have.
The writers finish any for which a copy of each piece exists.

**Fix.** A barrier lies between the hand-over to the launchers and that to the writers. Whatever a writer has, every launcher has, so no restart gives it
up, and `step_on_disk` cannot report one. A restore from the disk also renames away the incomplete checkpoints after its own, which a paused writer could still have finished.

**Options that were dropped.**

- The restart marks the checkpoint on disk before it cuts. That needs the disk, and a restart must outlive a stalled one.
- A writer stands in only for a checkpoint that it has seen confirmed. That loses one which only the lost node saw confirmed.

**Cost.** One more barrier in each checkpoint of a job with a folder.

**Test.** `restart.syncs.GivenUp`.
