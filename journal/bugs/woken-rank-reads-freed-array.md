# A rank that woke from a pause read an array that its owner had freed

**Found by** an independent tester (a model).

**How it showed.** A rank had its error, and mapped fresh pages over its send array. A stopped neighbour woke, and touched them. Nothing was written.
`faults.wake_in_copy` and `faults.wake_in_being_copied` each failed once with that symptom.

**Cause.** The neighbour was stopped between its look at the halt and its `process_vm_readv`.

**Fix.** Each such call begins at the owner's gate. The owner makes that page unreadable before [any call learns of the job's end](blocks-land-after-abort.md).
A signal stops no thread within the call. One that waits there for a withheld page [lands nothing](../reader-thread.md) when that comes.

**Cost.** None before the job's end.

**Test.** `HeldNeighbour.ReadsNothingOnceTheOwnerHasItsError`, in `system.HeldNeighbour`.
