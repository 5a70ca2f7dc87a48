# Under `mpirun`, ranks with their own error handler hang in MPI's calls after a cut

**Open.** A fix was built, and undone.

**Found by** a model that read the manual, which stated it as a limit.

**How it shows.** Under `MPI_ERRORS_RETURN`, a rank waits in `MPI_Recv` for one that is paused or cut off. It prints the cause, and waits on.

**Cause.** The preload ends no process that has asked to handle errors, and cannot make MPI's own calls return. `mpirun` acts only once a rank exits.

**Tried and undone.** The preload counted the calls that it passed on, and after a fault ended a rank that stood still in them. The hang was gone. But an independent tester (a model) showed
that it also ended a rank that polled while it worked, one whose second thread listened, and one that waited for a live rank. `mpirun` then killed a rank in its emergency save, which is worse than a hang.

Knowing each call's peers would mend those three. It would not mend a fourth: a program may go on with MPI alone after a pause of 5 s, as 0.5.0 promised.
At that moment, such a pause looks like one that never ends. So no rule keeps both that promise and the 5 s.

**Kept.** Under the default handler, the rank now flushes all C streams and Fortran units, where it flushed only `stdout`.

**Test.** The expected failure `known.own-handler-hangs-in-mpi-call`.
