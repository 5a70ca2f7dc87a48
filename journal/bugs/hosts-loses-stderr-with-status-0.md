# Under `--hosts`, standard error was lost with status 0

**Found by** an independent tester (a model).

**How it showed.** On a full disk, 65,536 of 1,877,790 bytes were written. The ranks' writes succeeded.

**Cause.** The command ignored the result of that write.

**Fix.** It fails the job, as for standard output. A terminal that has gone is the exception: it keeps nothing, and a job in the background may outlive a logout.

**Cost.** None.

**Test.** `restart.deputies.Receipts`.
