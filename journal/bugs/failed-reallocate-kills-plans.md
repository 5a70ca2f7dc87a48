# A failed `reallocate_bytes` made the block's plans unusable

**Found by** an independent tester (a model), part: collectives.

**How it showed.** The heap was too small for the new size. The block kept its place and contents, but its
plans then said that it had been freed.

**Cause.** The call released the block's claim and took it again, with a new serial number.

**Fix.** It puts the old claim back, serial number and all.

**Cost.** None.

**Test.** `Memory.APlanOutlastsAFailedResizeOfItsBlock` in `tests/system/`.
