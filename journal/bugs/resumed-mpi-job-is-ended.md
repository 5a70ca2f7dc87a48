# A suspended MPI program was ended as it resumed

**Found by** an independent tester (a model).

**How it showed.** All ranks were stopped for 6 s and resumed 0.1 s apart. The launcher ended the run.

**Cause.** Once one rank ran, the whole suspension counted against the short limit of the others.

**Fix.** That limit counts only the time in which another rank ran.

**Cost.** None.

**Test.** `restart.mpi_members.Suspensions`.
