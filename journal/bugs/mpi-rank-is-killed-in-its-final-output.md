# An MPI rank was ended in its final output, for good

**Found by** an independent tester (a model).

**How it showed.** Rank 1 died after all had left. Rank 0 got SIGTERM as it wrote the forecast. No restart followed, and the folder said "finished".

**Cause.** The launcher ended the ranks as those of a failed run, and then judged the run finished.

**Fix.** That of [crash-before-mpi-finalize-forfeits-checkpoint](crash-before-mpi-finalize-forfeits-checkpoint.md). The launcher also [takes the mark back](death-after-leaving-counts-as-finished.md).

**Not chosen.** To let such a rank work on. It cannot be told from one that waits in MPI for the dead one.

**Cost.** The same.

**Test.** `launch.other_launchers.OpenMpi`, `test_a_death_between_leave_and_mpi_finalize_brings_a_restart_from_the_checkpoint`.
