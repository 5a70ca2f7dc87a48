# A call that LANDFALL_MPI_MIN_BLOCK splits can hang beyond 255 communicators

**Open.** Only once a rank has made small calls on over 255 communicators. Those that it has freed count only in the two cases below ([it was 511](min-block-freed-communicator-aborts-correct-job.md)). The expected failure is `known.min-block-hangs-on-many-communicators`.

**Found by** the project itself, in [the fix of a wider hang](min-block-hangs-after-other-small-calls.md).

**How it showed.** Ranks give a non-blocking call different receive sizes, which is an error in MPI, and the limit lies between
them. The rank that left the call to MPI then frees its communicator and makes a small call on a new one. The job hangs instead
of ending with the cause. So it does if that rank makes small calls on over 255 live communicators.

**Cause.** A rank shows what it has left in 255 places of its heap. A freed communicator gives its place up, and those beyond the
last share it.

**Fix.** Places are taken in turn, so that of a freed communicator lasts until all others have been used. One whose last non-blocking
call is still pending is passed over while any other is free: a rank that has left one call too many cannot end its last.

**What is left.** Live communicators beyond 255 share a place. And a freed one still loses its place after 255 others if the call
was persistent, or had no bytes and so ended at once.

**Cost.** In a program that makes and frees many communicators, a look of a rank that has waited half a second reads up to 255 words.
Each small non-blocking call takes a lock and looks up its communicator once more.

**Test.** `LeftToMpi.BySomeMembersIsNotForgottenWithItsCommunicator`, under both MPIs.

**Tried and failed.** In thought only. More places only move the limit, and each costs the waiting rank an atomic operation.
So would taking places from live communicators, since any number of calls may be pending. If the waiting rank asked instead, the other
would have to remember every communicator that it ever had, and could not answer once it is in `MPI_Finalize`.
