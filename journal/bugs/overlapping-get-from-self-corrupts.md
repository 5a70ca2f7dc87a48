# A put or get to oneself whose ends overlap gave wrong bytes

**Found by** an independent tester (a model), part: leads.

**How it showed.** A rank moved an array up by one word with a get from itself, or a put to itself. The call
succeeded, and words were repeated.

**Cause.** The copy went upward in pieces, and through a second mapping of the heap, in which `memmove` sees
no overlap.

**Fix.** If the target is the caller and the ends overlap, every form of put and get flushes that target and
then makes one `memmove`, outside the rank's lock.

**Cost.** Such a transfer is done on return, so its `start_` form waits for the copy.

**Test.** `Calls.ATransferWithinARankMayOverlapItself` in `tests/system/`.
