# A thread of the library could cost a PE its exit handlers

**Found by** a model that repeated `shmem.output_is_kept_when_idle` under load.

**How it showed.** Now and then the PE said that it had other threads, and lost its `ofstream` output.

**Cause.** Fortran units are flushed in a thread that is known by its name. It has none as it starts, nor once it has ended after being listed.

**Fix.** The PE awaits its watcher's flush before it counts, and leaves out a thread that has ended meanwhile.

**Not chosen.** To look for longer. A thread that briefly waits for a lock would more often pass for parked.

**Cost.** None.

**Test.** That test. Neither moment can be forced.
