# Under ThreadSanitizer, `shmem_global_exit(0)` ended with status 66

**Found by** an independent tester (a model), part: the latest OpenSHMEM and MPI fixes.

**How it showed.** The sanitizer reported the library's thread `landfall-watch` as leaked. 0.4.0 has this too.

**Cause.** Three threads have that name: OpenSHMEM's watcher, and the two of every rank. Each returned once the job had failed,
and only leaving it or destroying it joined them.

**Fix.** The watcher sleeps until it is joined, or the process is gone. The other two must end, or they would keep a process alive
whose own threads have ended. So they detach themselves, under a mutex, unless somebody has begun to stop them.

**Cost.** None.

**Test.** `shmem.global_exit_leaks_no_thread`.
