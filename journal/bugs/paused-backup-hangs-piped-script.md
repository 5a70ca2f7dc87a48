# A paused backup held a finished run

**Found by** an independent tester (a model).

**How it showed.** With `./model 2>&1 | cat`, the run never ended.

**Cause.** The backup kept the pipe open, and the launcher ends paused processes only after the rank's script.

**Fix.** A rank wakes the backup as its job ends. One that exits with its job still open does not.

**Test.** `restart.disk_faults.Backups`.
