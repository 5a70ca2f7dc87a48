# A guard page in a static array crashed `fork`, or failed `shmem_init`

**Found by** an independent tester (a model), part: OpenSHMEM.

**How it showed** With one page of a static array set to `PROT_NONE`, `fork` killed the parent. If it was set earlier,
`shmem_init` said that it could not stop the other threads.

**Cause** Both copied the variables through the program's own mapping.

**Fix** Variables that lie in the heap's file are read from it. The move makes its pages readable first, and gives them
the program's protection again afterwards.

**Cost** None. The tester also saw that [a child lacked the guard pages](shmem-child-loses-guard-pages.md), that
[`MADV_DONTNEED` clears no static array](shmem-madvise-does-not-clear-statics.md), and that
[a thread whose stack is one cannot fork](shmem-thread-on-static-stack-cannot-fork.md).

**Test** `shmem.statics_may_have_guard_pages`.
