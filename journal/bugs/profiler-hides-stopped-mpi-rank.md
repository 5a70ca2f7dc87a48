# A preloaded profiler hides a stopped MPI rank in a script

**Open.** No fix was tried.

**Found by** an independent tester (a model).

**How it shows.** The job hangs. 0.5.0 ended it after `--startup-timeout`.

**Cause.** The launcher watches the first process that maps MPI's library, which is then the shell.

**Test.** None.
