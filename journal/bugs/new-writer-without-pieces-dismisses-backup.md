# A new writer that lacked a rank's pieces sent the backup away

**Found by** an independent tester (a model).

**How it showed.** A writer was killed, and then a rank while it started the next. Nobody wrote the last checkpoint.

**Cause.** The new writer took a line from every rank for proof that it had all pieces.

**Fix.** A rank says when it has repeated everything, and only then counts. That alone failed under a short `--grace`, which the new writer used up waiting. It now waits for no rank that has ended, and for half of that time at most.

**Test.** `restart.disk_faults.Backups`.
