# A PE that was ended while it printed lost or repeated records

**Found by** an independent tester (a model), part: bindings.

**How it showed** After another PE's `shmem_global_exit(0)`, a file lacked a buffer or had one twice.

**Cause** The watcher called `fcloseall`, which takes no locks, while the program wrote.

**Fix** Each stream is flushed under its lock, which is kept until the process is gone. A stream that another
thread is reading is skipped. A PE that ends in a call flushes before it waits for the others, where it did so
last.

**Cost** A thread that keeps the lock of an output stream delays the exit by up to 5 s, and that stream is
then not flushed. Writers that use the `_unlocked` calls without a lock are not protected.

**Test** `shmem.an_ended_writer_repeats_nothing`.
