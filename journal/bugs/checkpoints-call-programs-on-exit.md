# A job with a folder called the program's own `on_exit`

**Found by** a developer (a model), by reading.

**How it showed.** A function of that name ran unasked, and the exit status never reached the folder.

**Cause.** That of [the same bug in OpenSHMEM](shmem-init-calls-programs-on-exit.md).

**Fix.** The library looks the function up in the C library.

**Cost.** None.

**Test.** `restart.exits.Deaths`, whose program has such a function.
