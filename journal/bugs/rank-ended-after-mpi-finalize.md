# A rank was ended 250 ms after a failure, though it had left MPI since

**Found by** an independent tester (a model).

**How it showed.** `restart.mpi_endings.LateFinalize` failed 22 of 99 runs under load. Rank 1 died after `MPI_Finalize` while rank 0 was still in that call, and rank 0's result was cut short.

**Cause.** The sweep for ranks within MPI also ended every rank that had joined no job, which otherwise gets 5 s.

The test meant to rule out that order, but its file `finalized` was left from the first attempt.

**Fix.** A rank that is past `MPI_Finalize` keeps its 5 s. The test's rank removes its file.

**Cost.** None.

**Test.** `test_also_those_that_were_still_within_it` in `restart.mpi_endings.LateFinalize` holds rank 0 in the call until rank 1 is gone.
