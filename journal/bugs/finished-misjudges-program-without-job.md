# `landfall finished` misjudged a program that joins no job

**Found by** an independent tester (a model), as a lead.

**How it showed.** It said no on an output server, which ends the manual's ensemble. After a member that stopped for a signal before it joined, it said yes.

**Cause.** The launcher answered for the rank's last job, whichever program had formed it.

**Fix.** If the rank has formed no job since it last asked, the answer is no after a signal or a failure. Otherwise it is yes [if the rank has finalized MPI](failure-before-join-counts-as-finished.md).

**Cost.** A script that asks twice about one program gets no the second time, if a signal has come.

**Test.** `restart.ends.Scripts` and `restart.mpi_endings.LateFinalize`.
