# A preloaded profiler hid a stopped MPI rank in a script

**Found by** an independent tester (a model).

**How it showed.** The job hung. 0.5.0 ended it after `--startup-timeout`.

**Cause.** The launcher watched the first process that mapped MPI's library, which was then the shell. A statically linked MPI behind a wrapper was missed too.

**Fix.** It watches the first process that holds a connection to its own PMI or PMIx port.

**Cost.** The launcher reads `/proc/net/tcp` when it first looks at an MPI program.

**Test.** `test_a_wrapper_that_has_loaded_mpi_hides_no_stopped_rank` in `launched.Endings`, under both MPIs.
