# Under Valgrind, `MADV_DONTNEED` did not give initialized statics their first values

**Found by** the project itself, by reading.

**How it showed.** `shmem.dropped_statics_get_their_first_values` failed under Valgrind.

**Cause.** The values were read from `/proc/thread-self/exe`, which is Valgrind's own tool there.

**Fix.** Under Valgrind they come from `/proc/self/exe`, for which it gives the program.

**Cost.** None.

**Test.** `shmem.first_values_under_valgrind`.
