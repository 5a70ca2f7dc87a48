# Started calls with a derived type leaked under MPICH 4.0

**Found by** an independent tester (a model), part: reports.

**How it showed.** A loop of `MPI_Ialltoall` with one vector type grew by 1.9 KB a call, in about
half of all launches.

**Cause.** To outlive `MPI_Type_free`, each request committed a new type, and MPICH's UCX device
leaks for each.

**Fix.** The request takes a reference to the program's own type, which `MPI_Type_get_contents`
gives out.

**Tried and failed.** A copy cached in an attribute was not built: it would keep the program's type
alive, so its own callback would never run.

**Cost.** None.

**Test.** `mpich.Memory`: `NoTypeIsCommittedForAStartedCall`. It counts commits, since the leak
depends on the heap's address.
