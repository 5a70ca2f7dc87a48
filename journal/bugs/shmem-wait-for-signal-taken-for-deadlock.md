# An OpenSHMEM wait that a signal handler would end was taken for a deadlock

**Found by** an independent tester (a model), part: applications. 0.4.0 does not have it.

**How it showed.** One PE waited for a flag that its `SIGALRM` handler sets after 7 s, and the other for that PE. After 3 s the job
ended with "can never end".

**Cause.** Since [an earlier fix](shmem-deadlock-never-ends.md), every wait counts as one that only another PE or thread can end.

**Fix.** Once a second a wait asks whether the process catches a signal that a timer or another process would send. If so it begins
anew, so that the PE never seems to stand still.

**Cost.** As in 0.4.0, a true deadlock is not found while a PE with such a handler is in a wait. A handler that a library has
installed counts too. A long wait makes about 40 short system calls a second.

**Test.** `shmem.a_wait_for_a_signal_is_no_deadlock`.
