# Under AddressSanitizer, MPI's threads hid deadlocks and stalled a serialized wait

**Found by** the project itself, in a run of `tests/mpi` under AddressSanitizer.

**How it showed.** A deadlock in a carried call was never found, and a rank that waited in Landfall under
`MPI_THREAD_SERIALIZED` never moved its pending send.

**Cause.** MPI's event threads are known by their start routine. The sanitizer starts every thread through its own, so they
counted as the program's, which might still act.

**Fix.** For a thread that the sanitizer has started, the true routine is read from its argument. That was checked with
GCC 12 and Clang 14. With another layout the threads count as the program's, as before.

**Tried and failed.** The first fix knew the sanitizer by the file name `libasan`, and so missed a runtime that is linked
statically, as Clang's is. GCC's exports no name of its own then, not even `__asan_init`. It is now also known as the file
that replaces both `pthread_create` and `atoi`. ThreadSanitizer leaves the latter alone.

**Cost.** A look at a thread takes a few more symbol look-ups, and under the sanitizer a read of the thread's argument. The
library relies on that argument's layout.

**Test.** `pending_send.serialized_under_asan`, under both MPIs, and `.serialized_under_static_asan`.
