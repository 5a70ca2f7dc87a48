# `shmem_init` hung beside a thread that forked, if the allocator had fork handlers

**Found by** an independent tester (a model), part: clients, as a lead from reading.

**How it showed** With a `malloc` that keeps its lock over a fork, as jemalloc does, both threads waited for ever.

**Cause** `shmem_init` kept forks out for the whole move of the statics, and allocated meanwhile. The forking thread
had the allocator's lock already.

**Fix** Forks are kept out only while one piece moves, which allocates nothing. A fork between two pieces copies each
part from the file that it is mapped from.

**Cost** During the move, a lock for each piece and, at a second `shmem_init`, one more descriptor.

**Test** `shmem.locked_malloc`, and `shmem.*statics_move_under_a_thread_that_forks`.
