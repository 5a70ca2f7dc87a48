# After `MADV_GUARD_REMOVE` a static page held wrong values

**Found by** an independent tester (a model), part: the latest OpenSHMEM fixes. 0.4.0 crashes in this case.

**How it showed.** An initialized page that had a guard at `shmem_init` read as zeros once the guard was removed. One that got its guard later
kept its old values. Without `shmem_init`, both have their first values.

**Cause.** The move of the variables skips guarded pages. And on the shared mapping that they then lie in, a guard drops no data.

**Fix.** The move loads the first values of guarded pages, and `MADV_GUARD_INSTALL` resets its pages as `MADV_DONTNEED` does. To do that at
the removal would lose the store of a thread that comes in between. Only a forked child must, for its initialized pages, which have no file behind them.

**Cost.** Installing a guard on static variables reads the process's maps, and lifts it from initialized pages for a moment.
The limits of [`MADV_DONTNEED`](shmem-madvise-does-not-clear-statics.md) hold here too, and what remains is listed there.

**Test.** `shmem.a_removed_guard_leaves_first_values`, from Linux 6.15 on.
