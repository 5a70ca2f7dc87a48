# A restart ignored memory after a restore from disk

**Found by** an independent tester (a model).

**How it showed.** The folder was moved after a restore from it. At a restart the launcher said "from step 40", and the job began at 0.

**Cause.** Only a save told the launcher the job's name, so it held the pieces for nobody.

**Fix.** A restore from disk claims the name too.

**Cost.** A second unnamed job of one attempt that finds a checkpoint on disk is refused at that restore, and not at its next save.

**Test.** `restart.owners.Restarts`, `test_a_restore_from_the_disk_is_held_in_memory`.
