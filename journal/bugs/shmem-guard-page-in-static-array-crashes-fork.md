# A guard page in a static array crashed `fork`, or failed `shmem_init`

**Found by** an independent tester (a model), part: OpenSHMEM.

**How it showed** With one page of a static array set to `PROT_NONE`, `fork` killed the parent. If it was set earlier,
`shmem_init` said that it could not stop the other threads.

**Cause** Both copied the variables through the program's own mapping.

**Fix** Variables that lie in the heap's file are read from it. The move makes its pages readable first, and gives them
the program's protection again afterwards.

**Cost** A forked child's copy has no guard pages. The tester also saw that `MADV_DONTNEED` no longer clears a static
array, and that a thread whose stack is one forks a child that dies. No fix was tried for these three.

**Test** `shmem.statics_may_have_guard_pages`.
