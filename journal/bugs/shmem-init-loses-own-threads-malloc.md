# `shmem_init` lost the stores of the library's own thread to the program's allocator

**Found by** an independent tester (a model), part: clients.

**How it showed** With `malloc` in the executable, one block was handed out twice.

**Cause** Threads were held only if the program had some of its own, but the progress thread allocates.

**Fix** All threads are always held.

**Tried and failed** The first test passed without the fix: its `malloc` was hidden from the libraries.

**Cost** None.

**Test** `shmem.own_malloc`.
