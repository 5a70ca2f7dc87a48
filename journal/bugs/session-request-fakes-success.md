# A request on a session's communicator did nothing after MPI_Finalize

**Found by** an independent tester (a model), part: mpi.

**How it showed.** Under Open MPI 5, `MPI_Start` and `MPI_Wait` succeeded and left the blocks of an
earlier step.

**Cause.** The job ends in `MPI_Finalize`, and a session may outlive that. MPI then got the
request's stand-in handle, which has no work.

**Fix.** Communicators remember that they come from a session, and their non-blocking and persistent
calls are left to MPI. The handles of other carried requests are still looked up after the job has
ended, so that starting one is an error.

**Cost.** Those calls lose the deadline for a silent rank. In a process with a session, so do those
on the result of `MPI_Intercomm_merge`.

**Test.** `mpich.session`. MPICH gave the right blocks before too, so there the test fails by the
report, which shows the request as carried.
