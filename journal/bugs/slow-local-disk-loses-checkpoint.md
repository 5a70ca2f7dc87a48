# A slow local disk kept a job from restarting

**Found by** an independent tester (a model), before that code was released.

**How it showed.** An `fsync` in `/var/tmp` took over 5 s on one machine. No restart came, and the checkpoint was lost.

**Cause.** A plan had 5 s to be accepted and recorded, and each new plan had to be recorded again.

**Fix.** That time does not count while a vote is being written. After 30 s for one write, the launcher hands on its pieces and leaves.

**Cost.** A restart waits for the slowest disk. One that has failed [is another matter](dead-local-disk-loses-machine.md).

**Test.** `restart.Records`.
