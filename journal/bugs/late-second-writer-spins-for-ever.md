# A writer that started too late never exited

**Found by** an independent tester (a model).

**How it showed.** Another had already finished. The launcher waited `--grace` for the late one, and then warned of a loss that there was not.

**Cause.** The finished one had shut their socket down, which reads like a waiting rank.

**Fix.** A writer exits if it finds the socket so.

**Cost.** None.

**Test.** `restart.disk_faults.Backups`.
