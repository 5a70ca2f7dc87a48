# A second, guarded `MPI_Finalize` hung a PE

**Found by** an independent tester (a model).

**Cause.** [A first fix](pe-hangs-in-mpi-finalize-at-exit.md) ran the remaining exit handlers within the first call.

**Fix.** That is undone.

**Test.** None in the project. The tester's script passes.
