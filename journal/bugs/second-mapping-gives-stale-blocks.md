# A collective on a second mapping of the heap sent old data

**Found by** an independent tester (a model), part: fixes to the core.

**How it showed.** A program mapped `Allocation::file()`, put to the first address and gathered from the second.
Every word was the last step's. An all-to-all or a put to oneself between the two addresses gave wrong bytes.

**Cause.** The second address passed for ordinary memory, which no put can reach and which cannot overlap the heap.

**Fix.** Once `file()` has been called, ordinary memory counts as possibly symmetric. It is read only after all have
entered, into a copy, and a transfer to oneself goes through a copy too.

**Thought through, and dropped.** Asking Linux what an address maps means reading `/proc/self/maps` in every call.

**Cost.** Only for a rank that has called `file()`, as OpenSHMEM does. Its collectives on ordinary memory wait for
the entry and pack. A transfer between its ordinary memory and its own heap needs as much private memory meanwhile.

**Test.** `system.SecondAddress.*`.
