# Ranks hung in `MPI_Finalize` if a killed launcher returned at once

**Found by** an independent tester (a model).

**How it showed.** The job had left, and a launcher was killed and started again within 4 s. The other ranks stayed in `MPI_Finalize`, and all launchers waited.

**Cause and fix.** See [late-finalize](../late-finalize.md).

**Test.** `mpi.launched.Finalizing`.
