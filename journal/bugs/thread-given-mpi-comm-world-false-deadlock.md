# A thread that was given `MPI_COMM_WORLD` passed for MPI's own, and a healthy job ended as a deadlock

**Found by** an independent tester (a model), part: the fixes to the MPI preload and OpenSHMEM.

**How it showed.** Under Open MPI, a thread with that argument waited in `poll` before it made the collective that the others
waited for. The job ended with "can never end".

**Cause.** Any word of a thread's descriptor that pointed into MPI's libraries counted as its start routine, and Open MPI's
handles are addresses of its data.

**Fix.** Only an address of code counts.

**Cost.** None.

**Test.** `mpi.OwnThread`.
