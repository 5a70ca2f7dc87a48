# Allocating sparse bytes again touched all their pages

**Found by** an independent tester (a model), part: collectives.

**How it showed.** A gibibyte of `sparse_bytes` with one page touched took 1,028 MiB once it was freed and
allocated again.

**Cause.** Everything below the heap's high-water mark was zeroed with `memset`.

**Fix.** The part that lies in the sparse bytes is zeroed by punching a hole.

**Cost.** One system call for each allocation that reuses sparse bytes.

**Test.** `Memory.SparseBytesComeBackZeroedAndWithoutPages` in `tests/system/`.
