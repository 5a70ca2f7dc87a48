# Valgrind blamed sound accesses to static variables

**Found by** an independent tester (a model). [An earlier fix](static-atomic-is-lost.md) caused it, and no release had it.

**How it showed.** A get of a struct's padding was reported, and later puts counted as uninitialized.

**Cause.** The probe read the padding as a futex. The get then left undefined bits in a slot that the engine refills, where Valgrind cannot see it.

**Fix.** The probe reports nothing, and each slot is marked as defined before its use.

**Cost.** None.

**Test.** `shmem.padding_under_valgrind`.
