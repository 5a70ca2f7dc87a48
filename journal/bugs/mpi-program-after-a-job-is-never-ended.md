# The launcher did not end an MPI program that followed a job

**Found by** an independent tester (a model).

**How it showed.** In `./model && ./post`, a rank of `post` returned from `MPI_Abort`, and after a kill the others stayed in MPI for the whole grace.

**Cause.** Once a rank had joined, the launcher signalled only that process and its wrappers, so as to spare filters.

**Fix.** While a later program is in MPI and has formed no job, it signals all processes of the rank, as it does for one that has never joined.

**Cost.** That program's filters are ended with it.

**Test.** `restart.mpi_endings.AfterAJob`.
