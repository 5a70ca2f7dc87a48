# `MPI_Finalize` on one rank hangs a job that `lf_join` has formed

**Open.** **Found by** an independent tester (a model).

**How it shows.** One rank of a Python model raises an exception, and mpi4py finalizes. That rank waits there, and the others in Landfall, without end.

**Cause.** Only a join from a communicator [watches that call](../late-finalize.md).

**Weighed, not built.** The launcher's library in each rank could make the same step in every open job. But the preload and OpenSHMEM have jobs and endings of their own in that call.

**Test.** `known.finalize-beside-plain-join-hangs-job`.
