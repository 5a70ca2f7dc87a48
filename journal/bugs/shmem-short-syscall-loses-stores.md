# After `shmem_init`, a call of `syscall` could undo another thread's store

**Found by** the project itself, in the machine code of [the fix that caused it](shmem-madvise-does-not-clear-statics.md).
0.4.0 does not have it.

**How it showed.** A thread counted to 20,000,000 in a variable on the stack of another, which called `syscall(SYS_getpid)`.
Up to 3% of the steps were lost.

**Cause.** The replacement for `syscall` had seven parameters. On x86-64 the last lies on the stack, and for its tail call the
compiler read it and wrote it back. A caller that passes fewer may have a variable there.

**Fix.** The replacement is variadic, and so only reads.

**Cost.** None that matters: the call is no longer a jump.

**Test.** `shmem.a_short_syscall_loses_no_store`.
