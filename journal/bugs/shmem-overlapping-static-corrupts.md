# An OpenSHMEM copy to oneself that shifted an array gave wrong words

**Found by** an independent tester (a model), part: fixes to the core. Reading then showed the strided calls.

**How it showed** `shmem_get(a + 1, a, n, me)` on a static array repeated some words. So did `shmem_iput` and
`shmem_iget` on any memory.

**Cause** A static variable has two addresses. The blocking calls named one end by each, so the library saw no
overlap. Strided calls go block by block, upwards.

**Fix** Both ends are named by their place in the heap. A strided call whose ends overlap on the caller reads
all blocks first.

**Cost** One more look-up in each blocking put and get, not measured. Such a strided call needs a copy of its
blocks.

**Test** `shmem.overlapping_copies_to_oneself_read_first`.
