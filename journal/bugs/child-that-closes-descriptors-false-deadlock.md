# A child that closed its descriptors was missed by the deadlock detector

**Found by** an independent tester (a model), part: the second batch of fixes.

**How it showed.** As [before](store-of-forked-child-false-deadlock.md), if the child called `closefrom`.

**Cause.** Closing the memory file dropped the child's lock, and left its mappings.

**Fix.** The lock belongs to an open file that only a mapping holds.

**Cost.** Four system calls in each forked child.

**Test.** `system.Deadlock.NotUntilAForked`.
