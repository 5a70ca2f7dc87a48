# MPICH 4 over UCX's TCP can hang in `MPI_Finalize`

**Open.** It is MPICH's own bug, and shows under its `mpiexec` without Landfall.

**Found by** the project itself, in [2 of 60 runs](../starting-mpi.md).

**Cause.** A rank in PMI's barrier does not move UCX, and a later rank waits for its answer before it comes to that barrier.

**Why the launcher has no deadline.** The later rank says nothing to PMI before it hangs. So it looks like one that still computes or writes results, which may rightly take hours.

**Test.** The expected failure `known.mpich-4-hangs-in-finalize`.
