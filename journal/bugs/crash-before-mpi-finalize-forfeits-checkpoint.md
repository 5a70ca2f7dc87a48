# A crash between `leave` and `MPI_Finalize` ended the run

**Found by** an independent tester (a model).

**How it showed.** There was no restart, or with the preload one whose restore was refused.

**Cause.** A rank counted as done once it was in no job, though it was still in MPI.

**Fix.** Such a run is cut short. Its job gets its checkpoint back, since no script can have gone on before `MPI_Finalize`.

**Cost.** A program that leaves and then calls `MPI_Abort`, or exits without `MPI_Finalize`, uses its restarts, as it did with the preload.

**Test.** `launch.other_launchers.OpenMpi`, `test_a_death_between_leave_and_mpi_finalize_brings_a_restart_from_the_checkpoint`.
