# A thread that slept on a static during `shmem_init` never woke

**Found by** an independent tester (a model), part: bindings.

**How it showed** `std::latch`, `std::atomic::wait` and the guard of a function's static hung.

**Cause** The kernel knows a shared futex by its mapping, which the move replaces.

**Fix** Threads are [stopped during the move](shmem-init-crashes-thread-that-masks-signals.md), after which
the kernel starts their waits anew. Where they cannot be, sleepers are moved to a spare futex first and woken
afterwards; one that falls asleep between that and the move is still missed there.

**Cost** None.

**Test** `shmem.a_sleeper_on_a_static_wakes` and `shmem.untraced_a_sleeper_on_a_static_wakes`.
