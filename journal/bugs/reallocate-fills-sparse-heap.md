# Moving a sparse block gave pages to both of its places

**Found by** an independent tester (a model), part: fixes to the core.

**How it showed.** A block of 512 MiB with one touched page cost 1,025 MiB after `reallocate_bytes`.

**Cause.** `memmove` read the holes, and a hole of shared memory gets a page when it is read.

**Fix.** The file says where its holes are, and they move as holes.

**Cost.** None.

**Test.** `Memory.ASparseBlockMovesWithoutItsHoles` in `tests/system/`.
