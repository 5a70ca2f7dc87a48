# A failure in the next MPI program killed the filter with a finished member's output

**Found by** an independent tester (a model).

**How it showed.** In `for ...; done | gzip`, a rank of member 2 was killed before its join. The job restarted and exited with 0, without the output of member 1.

**Cause.** The launcher did not know which process was the program, and so ended the rank's whole family.

**Fix.** It finds the program by its connection for MPI, and ends that and its wrappers. So it does for an output server.

**Cost.** That program's helpers end later, as leftovers.

**Test.** `restart.mpi_members.Members`.
