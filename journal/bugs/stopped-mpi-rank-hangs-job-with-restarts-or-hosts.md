# A stopped MPI rank hung a job with restarts or several launchers

**Found by** an independent tester (a model).

**How it showed.** The launcher never noticed a rank that was stopped in MPI, outside a job.

**Cause.** If the first look came before the ranks had started, no other was planned.

**Fix.** The start of the ranks plans one.

**Cost.** None.

**Test.** `mpich.launched.Endings` and `mpi.launched.Endings`.
