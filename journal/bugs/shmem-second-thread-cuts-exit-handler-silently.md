# A second caller of `shmem_global_exit` cuts a slow exit handler short

**Open.** No fix has been tried yet.

**Found by** an independent tester (a model), part: the second batch of fixes to the clients.

**How it shows.** Two threads call it with 0. A handler that takes over 5 s does not finish, and nothing says so.

**Cause.** The second thread waits a fixed 5 s, in case the handlers wait for it, and then ends the process.

**Left to try.** Park that thread, and leave the decision to the guard that looks for a deadlock.

**Test.** `known.shmem-second-thread-cuts-exit-handler-silently`, which is expected to fail.
