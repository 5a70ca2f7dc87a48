# A writer that fails to start is never tried again

**Found by** an independent tester (a model).

**How it showed.** A writer was killed, and the one try to start another hit `ulimit -u`. No later checkpoint reached the disk.

**Cause.** A start was tried only when a send failed. But the rank had already called its own listening socket, so sends succeeded.

**Fix.** Each call looks for [the writer's lock](writer-killed-in-restore-is-not-replaced.md), and starts one if that is free.

**Cost.** Three system calls for each message.

**Test.** `restart.disk_writers.Waits`.
