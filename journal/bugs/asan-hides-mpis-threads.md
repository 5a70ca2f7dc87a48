# Under AddressSanitizer, MPI's threads hid deadlocks and stalled a serialized wait

**Found by** the project itself, in a run of `tests/mpi` under AddressSanitizer.

**How it showed.** A deadlock in a carried call was never found, and a rank that waited in Landfall under
`MPI_THREAD_SERIALIZED` never moved its pending send.

**Cause.** MPI's event threads are known by their start routine. The sanitizer starts every thread through its own, so they
counted as the program's, which might still act.

**Fix.** For a thread that `libasan` has started, the true routine is read from its argument. That was checked with GCC 12.
With another layout, or a runtime that is linked statically, the threads count as the program's, as before.

**Test.** `pending_send.serialized_under_asan`, under both MPIs.
