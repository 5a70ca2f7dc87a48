# Just after `fork`, a child's stores reached its parent's variables

**Found by** an independent tester (a model), part: bindings.

**How it showed** A signal handler in the child, or a fork handler older than the library, set the PE's
variable.

**Cause** The child shared the pages until the library's own fork handler had replaced them.

**Fix** Signals are blocked across the fork. The pages are withheld from the child with `MADV_DONTFORK`, and
its first touch faults into a handler that maps the snapshot. A fork also waits while `shmem_init` moves the
pages.

**Cost** Threads fork one at a time. In an older fork handler, a system call on a variable gets `EFAULT` if
nothing has touched one yet, and what such a handler stores before the fork is not in the snapshot.

**Test** `shmem.a_child_stores_only_to_its_own_statics`.
