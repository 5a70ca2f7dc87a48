# Large thread-local data overflowed the stacks of the library's threads

**Found by** an independent tester (a model), part: applications.

**How it showed.** A healthy MPI program with 12 MB of `_Thread_local` data got `SIGSEGV` under `LANDFALL_MPI_MIN_BLOCK`, which it had not
under 0.4.0. An OpenSHMEM program lost its last output when another PE died.

**Cause.** glibc takes a thread's copy of that data out of its stack. Beyond `ulimit -s` it leaves 5 to 9 KB.

**Fix.** Joining raises the process's default stack size, if that would leave less than 256 KiB. All the library's threads start later.

**Cost.** In such a process, the program's own threads of the default size get that much address space too.

**Test.** `mpi.around_init.stack` and `mpich.around_init.stack`.
