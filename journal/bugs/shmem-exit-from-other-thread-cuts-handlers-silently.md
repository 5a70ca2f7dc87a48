# A second thread's `exit` cut the handlers of `shmem_global_exit` short

**Open.** Only for the handlers that the second thread takes on its way: the first does not wait for those. The expected
failure is `known.shmem-exit-from-other-thread-cuts-handlers-silently`.

**Found by** an independent tester (a model), part: the fixes to Fortran and the clients.

**How it showed.** While an exit handler ran after `shmem_global_exit`, a thread other than the main one called `exit`, or `main`
returned in a program where another thread had called `shmem_init`. The process ended at once, with that status and no message.

**Cause.** [The earlier fix](shmem-second-thread-cuts-exit-handler-silently.md) stops only a main thread that has joined.

**Fix.** Any other parks in the library's own exit handler. It first registers that handler anew, which makes the first
thread read glibc's list from its head, and so avoids the double free that had spoilt this way before. If the first thread is
past that handler, the library's destructor registers it.

**Tried and failed.** In thought only. No handler can stay on top of the list, since the first thread would take it.
Running the others with `__cxa_finalize` from such a one would put those of `on_exit` after the destructors. Replacing `exit`
misses a return from `main`, and a library that is loaded late.

**Cost.** None.

**Test.** `shmem.a_second_exit_lets_exit_handlers_finish`, `shmem.a_second_exit_lets_earlier_exit_handlers_finish` and
`shmem.a_main_that_did_not_init_lets_exit_handlers_finish`.
