# A file that was open through MPI turned off the watch for faults

**Found by** an independent tester (a model).

**How it showed.** A program set `MPI_ERRORS_RETURN` only around `MPI_File_open`. Under MPICH, a stopped rank then hung the job.

**Cause.** The file layer's copy of the world had inherited that handler and carried a call, so the program seemed to handle its errors.

**Fix.** [That copy carries no call.](preload-lets-failed-file-write-succeed.md)

**Cost.** None.

**Test.** `test_the_handler_that_an_open_file_has_inherited_does_not_count`, in `mpich.launched.Handlers`.
