# The preload ended ranks that were still working

**Found by** an independent tester (a model).

**Cause.** [An attempted fix](own-handler-hangs-in-mpi-call.md) took polling, or a wait for a live rank, for a hang.

**Fix.** That is undone.

**Cost.** [Such a rank can hang again](own-handler-hangs-in-mpi-call.md).

**Test.** None in the project. The tester's script passes.
