# `shmem_init` hung where a filter kills the callers of `ptrace`

**Found by** an independent tester (a model), part: clients. [An earlier
fix](shmem-init-crashes-thread-that-masks-signals.md) caused it.

**How it showed** Under a filter like systemd's `SystemCallFilter=`, every program spun in `shmem_init`.

**Cause** The child that stops the threads wrote "stopping" before its first `ptrace`. When that killed it,
the PE took it for slow, and started another.

**Fix** The child writes its outcome last, so its death means that tracing is denied. It leaves no core file.

**Cost** None. Before Linux 5.16 such a death may take the PE with it, since they share memory. That was not
tried.

**Test** `shmem.statics_move_where_ptrace_kills`.
