# A large `allocate` held back the error of a fault

**Found by** an independent tester (a model).

**How it showed.** A peer was killed while a rank allocated gibibytes of heap that had been used before. Its error came after 5 to 12 s.

**Cause.** One `memset` zeroed the whole block.

**Fix.** The zeroing looks for a fault every 4 MiB.

[`reallocate_bytes`](reallocate-holds-back-error.md) had the same mistake.

**Cost.** None.

**Test.** `LongCopies.TheZeroesOfAnAllocationEndWithTheJob`, in `system.LongCopies.EndWithTheJob`.
