# A deferred callback of MPI_Comm_free ran on another communicator's team

**Found by** an independent tester (a model), part: leads.

**How it showed.** Under MPICH, an allgather in a callback that a pending request had put off
succeeded among the wrong ranks.

**Cause.** The library asked MPI for its attribute while MPICH was deleting the list, and got that
of a communicator which the callback had just made.

**Fix.** From `MPI_Comm_free` until its attribute is deleted, a communicator's entry is found in a
map. That attribute is the oldest, so MPICH deletes it last. Communicators without a team now have
one too.

**Cost.** A mutex in each call on a communicator that is not predefined.

**Test.** `Callbacks.MayMakeCommunicatorsWhenAPendingRequestHasPutThemOff`.
