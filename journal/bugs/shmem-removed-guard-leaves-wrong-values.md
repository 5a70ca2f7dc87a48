# After `MADV_GUARD_REMOVE` a static page holds wrong values

**Open.** 0.4.0 crashes in this case.

**Found by** an independent tester (a model), part: the latest OpenSHMEM fixes.

**How it shows.** An initialized page that had a guard at `shmem_init` reads as zeros once the guard is removed. One that got its guard later
keeps its old values. Without `shmem_init`, both have their first values.

**Cause.** The move of the variables skips guarded pages. And on the shared mapping that they then lie in, a guard drops no data.

**Tried and failed.** No fix was built. It would have to follow `MADV_GUARD_REMOVE` as [`MADV_DONTNEED` is followed](shmem-madvise-does-not-clear-statics.md),
but only for the pages of the range that had a guard.

**Cost.** None, since nothing has changed.

**Test.** The expected failure `known.shmem-removed-guard-leaves-wrong-values`, from Linux 6.15 on.
