# A halo of boxes in one array was copied whole

**Found by** an independent tester (a model).

**How it showed.** Two faces took 64 MiB of copies. The manual says that a halo costs none, and that copies take at most 12 MiB.

**Cause.** A `send` with gaps was compared with `receive` only by its hull and its period, since the exact comparison was too costly.

**Fix.** It gets the [exact comparison of boxes](transpose-in-place-holds-back-error.md).

**Cost.** Such a call compares each pair of its boxes whose hulls overlap, up to the first that meet. A plan does that once.

**Test.** `LittleMemory.ForAHaloOfBoxesInOneArray`, in `system.LittleMemory.*`.
