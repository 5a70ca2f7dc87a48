# A static array that the program had mapped anew got its old bytes back

**Found by** an independent tester (a model), part: the fixes to the MPI preload and OpenSHMEM.

**How it showed.** After `shmem_init` a program put fresh pages over a static array, and filled them. A forked child read the
earlier contents, and so did the parent after a second `shmem_init`.

**Cause.** [The fix for guard pages](shmem-guard-page-in-static-array-crashes-fork.md) read the variables from the heap's file,
also where that was no longer mapped.

**Fix.** The copy goes by the process's maps. Only what is mapped from that file is read from it, and the rest from memory.

**Cost.** Each fork, and the move of each 16 MiB, reads the start of the maps. Without `/proc` the file is still trusted.

**Test.** `shmem.statics_may_be_mapped_anew`.
