# Behind a pipe, a member that failed before it joined counted as finished

**Found by** an independent tester (a model).

**How it showed.** With `./model | tee`, `landfall finished` said yes, and the script marked the member as done.

**Cause.** [A rank that had formed no job](finished-misjudges-program-without-job.md) counted as finished, and the pipe hid the status.

**Fix.** A yes needs a sign of the program since the last question: a job that it has left, or its `MPI_Finalize`, which serves an output server. Otherwise the command says that it cannot tell, and exits with 2.

**Tried first.** To demand that some rank of the launcher has joined. That would refuse an output server on a node of its own.

**Cost.** A second question about one program gets 2. So does one about a program that uses neither a job nor MPI. The launcher sees the same there as after a program that could not even be loaded.

**Test.** `restart.exits.HiddenEnds`, and `restart.mpi_endings.LateFinalize` for a rank that joins no job.
