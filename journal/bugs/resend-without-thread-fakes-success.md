# A request succeeded without data when no thread could start

**Found by** an independent tester (a model), part: mpi.

**How it showed.** With little address space, a non-blocking call whose receive count exceeded what
was sent returned `MPI_SUCCESS` and no blocks. With 400 such calls the process terminated.

**Cause.** Each resend ran on a new thread. If that could not start, the request had no step, no
resend and no failure, which read as done.

**Fix.** A resend needs no thread: its three steps are started one after the other by whoever tests
the request, the caller or the watcher. Any error on the way ends the job, since the peers wait in
those steps.

**Tried and failed.** One worker for all resends was not built: members may meet them in different
orders, and would deadlock.

**Cost.** While its rank is busy elsewhere, a resend moves at the watcher's pace, a step in about a
millisecond.

**Test.** `NoMemory.CallsAreResentWhereNoThreadCanStart`.
