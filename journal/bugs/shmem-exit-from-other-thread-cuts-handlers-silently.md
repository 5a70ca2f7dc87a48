# A second thread's `exit` cut the handlers of `shmem_global_exit` short

**Until 0.5.0:** Only where calls of `on_exit` go past the library, as when it is loaded with `dlopen`, and if the C library itself calls
the second `exit`: for `err`, `error`, or a `main` that did not call `shmem_init`.

**Found by** an independent tester (a model), part: the fixes to Fortran and the clients.

**How it showed.** While an exit handler ran after `shmem_global_exit`, a thread other than the main one called `exit`, or `main`
returned in a program where another thread had called `shmem_init`. The process ended at once, with that status and no message.

**Cause.** [The earlier fix](shmem-second-thread-cuts-exit-handler-silently.md) stops only a main thread that has joined.

**Fix.** Any other parks in the library's own exit handler. It first registers that handler anew, which makes the first
thread read glibc's list from its head, and so avoids the double free that had spoilt this way before. If the first thread is
past that handler, the library's destructor registers it.

That left the handlers which the second thread took on its way. Now the first thread puts two copies of one handler on top of
the list. It takes one, and from there runs the others with `__cxa_finalize`, which leaves the second copy on top for a later
thread. That call passes over the handlers of `on_exit`, which would then follow the destructors. So the library exports an
`on_exit` that gives each a twin from `__cxa_atexit`, which runs it in its turn. Where a reference to `on_exit` goes past the
library, the references to `exit` are redirected instead.

**Tried and failed.** The twins, for a library that is loaded with `dlopen`: the program's handlers may be older than the library,
and glibc cannot be asked which it has. Its own calls of `exit` cannot be redirected, short of patching its machine code.

**Cost.** An exit handler that joins a thread which calls `exit` ends the PE, with the message that the rest are skipped.
Each handler of `on_exit` takes a second entry and an allocation.

**Test.** `shmem.a_second_exit_lets_exit_handlers_finish`, `shmem.a_second_exit_lets_earlier_exit_handlers_finish`,
`shmem.a_main_that_did_not_init_lets_exit_handlers_finish` and `shmem.*_takes_no_handler*`.

**Closed.** `shmem_global_exit` is a call of `exit`, and C leaves a second call undefined (C11 7.22.4.4). A program whose other thread calls `exit` or `errx` meanwhile loses the same
handler without Landfall. So the library [no longer tries](../openshmem-statics.md#how-a-pe-ends) to order the two, and never makes a second call itself: a PE
runs handlers only if it has one thread. The tests are `shmem.no_exit_handler_*` and `shmem.a_second_exit_is_named`.
