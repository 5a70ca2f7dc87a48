# `shmem_init` lost other threads' stores in a PID namespace with the outer `/proc`

**Found by** an independent tester (a model), part: clients. [An earlier
fix](shmem-init-crashes-thread-that-masks-signals.md) caused it.

**How it showed** Under `unshare -pf`, counters in static variables fell behind, with status 0. Reading then
showed that exit handlers were always skipped there.

**Cause** The threads to stop were looked up under the PE's own number, which in that `/proc` is another
process's. At exit, the caller did not know itself in the list, and so saw a busy thread.

**Fix** Where the numbers differ, the pages are write-protected instead. The caller takes its number from `/proc`.

**Cost** There, the limits of a process that cannot be traced apply.

**Test** `shmem.in_pid_namespace.*`.
