# `on_exit` hung while another thread loaded a library

**Found by** an independent tester (a model), as a lead, part: the latest OpenSHMEM fixes. 0.4.0 does not have it.

**How it showed.** A plugin's constructor waited for a thread that called `on_exit`, and never ended.

**Cause.** The library's [own `on_exit`](shmem-exit-from-other-thread-cuts-handlers-silently.md) found the next one with `dlsym`, which waits for `dlopen`.

**Fix.** It reads the objects' symbol tables, once.

**Cost.** None.

**Test.** `shmem.on_exit_needs_no_lock_of_the_loader`.
