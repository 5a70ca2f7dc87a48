# A rank could hang between the launcher's fork and its program

**Found by** a model that ran the tests many times on a busy machine. `restart.checkpoints.Owners` hung once under
ThreadSanitizer, and its job alone then hung once in about 500 launches.

**Cause.** The keeper has threads, and its child set variables and copied the arguments before `exec`. Both allocate. If another
thread held the allocator's lock at the fork, the child waited for it for ever. glibc's allocator guards against that, but
GCC 12's ThreadSanitizer does not, and a preloaded one need not. 0.4.0 has the same code.

**Wrong guess.** That a launcher missed the exit of a rank while another began a further job.

**Fix.** The keeper prepares the arguments and the environment, and the child makes only system calls.

**Cost.** None.

**Test.** `launch.whole_jobs.Wrappers`, `test_an_allocator_that_does_not_survive_a_fork`.
