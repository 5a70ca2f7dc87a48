# `MPI_Abort(256)` was reported as status 0

**Found by** an independent tester (a model).

**Cause.** The server kept the code's low byte. The job failed with 1, but the line named 0.

**Fix.** Such a code counts as 1 in both.

**Cost.** None.

**Test.** `test_mpi_abort_names_the_status_that_the_job_gets` in `launched.Endings`.
