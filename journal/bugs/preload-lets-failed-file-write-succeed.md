# Under the preload, a collective write gave a wrong file with status 0

**Found by** an independent tester (a model).

**How it showed.** With `MPI_ERRORS_RETURN`, a rank was paused for 5 s within `MPI_File_write_all`. Every call succeeded, and most of the file was wrong.

**Cause.** The file layer's own `MPI_Alltoall` and `MPI_Allgather` were carried, and failed with the job. ROMIO does not look at their status.

**Fix.** Calls within `MPI_File_open`, and on the communicators that it makes, are left to MPI.

**Cost.** One more look-up of an attribute for each call on another communicator than the world.

**Test.** `test_no_call_of_the_file_layer_can_fail_unseen`, in each MPI's `launched.Handlers`.
