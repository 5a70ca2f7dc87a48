# Under Open MPI 4, a second failed receive crashed a mixed MPI_Testall

**Found by** an independent tester (a model), part: clients.

**How it showed.** After one truncated receive, another in an array with a carried request gave SIGSEGV.

**Cause.** A carried request's handle was a persistent receive, which Open MPI makes from a used one without
clearing its error. When a call on an array fails, it frees every request that has an error. This was inferred,
not traced.

**Fix.** Under Open MPI the handle is a receive from `MPI_PROC_NULL`, which is made afresh.

**Tried and failed.** The same under MPICH, where `mpich.Requests` then hung in every run.

**Cost.** None.

**Test.** `Errors.ACarriedRequestInheritsNoEarlierFailure`.
