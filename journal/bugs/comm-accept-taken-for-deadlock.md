# A thread in `MPI_Comm_accept` was taken for an idle one, and the job for deadlocked

**Found by** an independent tester (a model), part: applications.

**How it showed.** All ranks waited for a listener thread, which waited for a client. After 3 s the job ended with "its wait_until can
never end". 0.4.0 had it too.

**Cause.** Open MPI sleeps in PMIx on a condition variable, which PMIx's event loop signals. The first looks like an idle pool, and the second
does not count.

**Fix.** The search for deadlocks looks at the top 40 words of a sleeping thread's stack. If one points into PMIx's code, the rank may go on.

**Cost.** An idle thread whose stack has such a word left from an earlier call hides a true deadlock. A C library with larger frames than
glibc 2.36 would bring the bug back.

**Not changed.** The test of whether a waiting call may drive a `MPI_THREAD_SERIALIZED` library. There a stale word would stall a correct program.

**Test.** `mpi.late_client`.
