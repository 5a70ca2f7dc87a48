# `shmem_global_exit(0)` from two threads failed the job

**Found by** an independent tester (a model), part: clients.

**How it showed** Called in a parallel region, it gave status 1 and "exited without leaving the job".

**Cause** The second thread was taken for an exit handler of the first, and ended the process before the
launcher had been told.

**Fix** A later thread gives the first one 5 s to end the process.

**Cost** If an exit handler waits for such a thread, the PE ends after those 5 s.

**Test** `shmem.global_exit_from_two_threads`.
