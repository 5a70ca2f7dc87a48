# A second caller of `shmem_global_exit` cut a slow exit handler short

**Found by** an independent tester (a model), part: the second batch of fixes to the clients.

**How it showed.** Two threads called it with 0. A handler that took over 5 s did not finish, and nothing said so.
The search for the same mistake showed that a return from `main` beside such a call cut handlers short at once,
and replaced the status by its own.

**Cause.** The second thread waited a fixed 5 s, in case the handlers waited for it, and then ended the process.
One that came through `exit` did not wait at all.

**Fix.** Every later thread parks, and so does the main thread on entering `exit`, in the destructor of a thread-local
object. If `main` was first, the other thread runs no handlers beside it, and says that they are skipped. The guard that looks for a deadlock among the handlers ends the
process if they wait for it, and says so.

**Tried and failed.** Parking in an exit handler of the library's: by then the second thread has freed a block of
glibc's list, which the first frees again, as AddressSanitizer showed. In thought only: ending the later thread would let
a join of it return, but with a result that it never set.

**Cost.** A handler that polls for the parked thread, or joins it beside a thread with a timer, looks like a slow one.
So the guard also ends the handlers a minute after a thread has parked, with a message. That took 5 s before.

**Test.** `shmem.a_second_waiter_lets_slow_exit_handlers_finish`,
`shmem.an_exit_handler_that_joins_a_second_waiter_ends`, `shmem.a_return_from_main_lets_exit_handlers_finish` and
`shmem.exit_handlers_of_main_are_not_cut_silently`.
