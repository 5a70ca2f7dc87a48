# `shmem_global_exit` beside idle threads skipped the exit handlers

**Found by** an independent tester (a model), part: clients. [An earlier
fix](shmem-exit-destroys-statics-under-threads.md) caused it. Reading then showed the other kinds of thread.

**How it showed** After a parallel loop, the files of global `std::ofstream`s were empty, and the job exited
with 0 and no word.

**Cause** Only a thread in a futex without a timeout counted as idle, and not if that futex was a static. A
pool of OpenMP spins, a logger sleeps on a timer, and a global pool sleeps on a static. Also, a second thread
that got the error in a call ended the process under the first one's handlers.

**Fix** `omp_pause_resource_all` stops the pool's spinning. Any thread that sleeps through 50 ms is idle. A
guard ends the process if the handlers deadlock or call `std::terminate`, and a second thread gives them 5 s.
A PE that skips handlers and exits with 0 says so.

**Cost** A PE with a busy thread ends 0.3 s later. A thread that wakes from a long sleep while destructors run
can still crash its PE, after the C streams are flushed.

**Test** `shmem.exit_handlers_run_beside_a_spinning_pool`, `_a_long_sleep` and `_a_sleeper_on_a_static`,
`shmem.a_stuck_exit_handler_ends`, `shmem.a_second_waiter_lets_exit_handlers_finish` and
`shmem.skipped_exit_handlers_are_named`.
