# Under LANDFALL_MPI_MIN_BLOCK, a program that called `setenv` after `MPI_Init` crashed

**Found by** an independent tester (a model), part: applications.

**How it showed.** `SIGSEGV` in a thread of the library's, in 19 of 20 runs with 300 new variables. 0.4.0 did not have it.

**Cause.** The watcher read the settings as it started, while `setenv` moved the environment.

**Fix.** They are read within `MPI_Init`. No other thread of the library's reads them.

**Cost.** None.

**Test.** `mpi.around_init.setenv` and `mpich.around_init.setenv`.
