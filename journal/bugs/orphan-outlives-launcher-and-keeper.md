# A script's program outlived both processes of its launcher

**Found by** an independent tester (a model), as a lead: the job failed with restarts left.

**How it showed.** A launcher and its keeper were killed together. The program that the rank's script had started ran on. It wrote beside its successor,
or left the job in good order with the others, which then had no right to restart.

**Cause.** The kernel's signal for a parent's death reaches only the keeper's own children.

**Fix.** At each heartbeat, a rank looks whether its launcher has hung up, and then kills itself. A process that is in no job, or whose job failed earlier, has no thread for that.

**Second fix.** The test failed once. The keeper had lived long enough to kill the engine, so the job failed, and the watching thread ended before its next look. It now looks once more as it ends.

**Not chosen.** A pipe for all ranks with `F_SETSIG`, since one rank's `close` might signal the others on the oldest supported kernels.

**Cost.** One system call for each heartbeat.

**Test.** `restart.leavers.Orphans`.
