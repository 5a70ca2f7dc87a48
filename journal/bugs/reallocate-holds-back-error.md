# A large `reallocate_bytes` holds back an error

**Open.** No fix was tried. It is what [the fix of `allocate`](allocate-holds-back-error.md) left.

**Found by** an independent tester (a model).

**How it shows.** A peer is killed while a block grows over heap that was used before. With five ranks of 3 GiB on one core, the survivor has its error after 9 s.

**Cause.** The call zeroes the new part without looking for a fault.

**Test.** None.
