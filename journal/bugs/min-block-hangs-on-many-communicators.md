# A call that LANDFALL_MPI_MIN_BLOCK splits could hang beyond 255 communicators

**Found by** the project itself, in [the fix of a wider hang](min-block-hangs-after-other-small-calls.md).

**How it showed.** Ranks give a non-blocking call different receive sizes, which is an error in MPI, and the limit lies between
them. The rank that left the call to MPI then frees its communicator and makes a small call on a new one. The job hangs instead
of ending with the cause. So it does if that rank makes small calls on over 255 live communicators.

**Cause.** A rank shows what it has left in 255 places of its heap. A freed communicator gives its place up, and those beyond the
last share it.

**Fix.** Places are taken in turn, so that of a freed communicator lasts until all others have been used. One whose last non-blocking
call is still pending is passed over while any other is free: a rank that has left one call too many cannot end its last.

That left live communicators beyond 255 to share a place. There are now 65,535 places, as many as either MPI has communicators, and a look reads them with one get.
A freed communicator loses its place only after that many others, and only if its call was persistent or had no bytes.

**Cost.** With the setting, each rank has a heap of 1 MiB. Each small non-blocking call takes a lock and looks up its communicator once more.

**Test.** `LeftToMpi.BySomeMembersIsNotForgottenWithItsCommunicator` and `LeftToMpi.BySomeMembersIsNotHiddenByManyCommunicators`, under both MPIs.

**Considered.** If the waiting rank asked instead, the other would have to remember every communicator that it ever had, and could not answer once it is in `MPI_Finalize`.
