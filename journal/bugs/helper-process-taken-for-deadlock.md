# A wait for another process was taken for a deadlock

**Found by** an independent tester (a model), part: reports.

**How it showed.** A rank's main thread waited on a semaphore that a helper process would post, beside a
thread in `wait_until`. The job was ended after 3 s.

**Cause.** Every futex wait without a timeout counted as a wait for another thread of the process.

**Fix.** It counts only if the futex is marked private, or lies in a private mapping, as that of
`pthread_join` does.

**Cost.** A deadlock in which a thread waits on a futex in shared memory is not found.

**Test.** `Deadlock.NotBesideAWaitForAnotherProcess` in `tests/system/`.
