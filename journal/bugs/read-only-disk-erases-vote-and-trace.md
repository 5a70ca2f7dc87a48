# A successor on a read-only disk erased its vote and trace

**Found by** an independent tester (a model).

**How it showed.** `/var/tmp` turned read-only, and launchers were started again. With launcher 1 of two, job and checkpoint ended. With both, the run began afresh without a word.

**Cause.** A copy on the disk that could not be opened for writing passed for another launcher's. The sound note in `/dev/shm` was then removed, so that the two would not differ.

**Fix.** The successor keeps its notes, and acts as if [its own disk had failed](dead-local-disk-loses-machine.md). It reads the copy under a shared lock that nobody else may hold. One that cannot be read counts as a record of any age.

**Open.** That does not save a pair, whose only vote is launcher 1's. A rule for it [was undone](resumed-pair-lets-heir-restore-older-checkpoint.md).

**Cost.** None.

**Test.** `restart.traces.Crashes`: `test_of_a_disk_keep_no_successor_out` and `test_nor_its_trace`. `restart.Records.OnADeadDiskKeepNoSuccessorOut` and `OnADeadDiskDoNotDoForASuccessorIfAThirdWasTheHeir`.
In `restart.simulator.dead_disks.*`, two of three successors now get the dead disk.
