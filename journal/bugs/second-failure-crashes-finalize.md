# A second failure crashed MPI_Finalize under MPICH 5

**Found by** an independent tester (a model), part: reports.

**How it showed.** After one `MPI_ERR_OTHER`, a failure that `MPI_Finalize` was first to see gave
SIGSEGV.

**Cause.** The library reused an error code that it had added, and MPICH 5 frees those before it
runs any callback.

**Fix.** Once `MPI_Finalize` has begun, errors have their bare class, and the message is printed.

**Cost.** Callbacks in `MPI_Finalize` cannot read the cause with `MPI_Error_string`.

**Test.** `Unmatched.AfterAnEarlierFailure`. Debian has no MPICH 5, so it checks for the bare class,
and failed under Open MPI. The crash itself was seen to be gone under MPICH 5.
