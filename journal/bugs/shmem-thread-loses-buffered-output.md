# A PE with another thread lost its Fortran and `ofstream` output

**Open** for an `ofstream`, if a thread of the PE runs or may wake by itself.

**Found by** a model that read the manual, which stated it as a limit.

**Cause.** Only exit handlers flushed those, and [any other thread](../openshmem-statics.md#how-a-pe-ends) made the PE skip them.

**Fix.** Every PE flushes its Fortran units as a checkpoint does. Handlers run if all other threads sleep in waits that only a thread can end, as in an idle pool.
If a destructor then waits for such a thread, or terminates, the PE says so and ends with its status.

**What is left.** An `ofstream` has no lock, and the C++ library keeps no list of them. Only its destructor reaches it, and destructors
[crash a thread that runs](shmem-exit-destroys-statics-under-threads.md). A thread that is stopped by a signal instead may be between a `write` and the
emptying of its buffer, which would then be written twice. Plain `exit` beside such a thread is undefined for the same reason. The PE says that it skips the handlers.
The expected failure is `known.shmem-thread-loses-buffered-output`.

**Test.** `shmem.output_is_kept_when_*`.
