# Repeating a large call after MPI_ERR_NO_MEM ended the job

**Found by** an independent tester (a model), part: mpi.

**How it showed.** One rank lacked memory in an all-to-all of 256 MiB in place, and repeated it. The
job ended as a deadlock.

**Cause.** The rounds took their buffers after three steps, and the others waited in a team that
this rank had left.

**Fix.** A rank that wants rounds takes the buffers before its first step, at the sizes that the
members will agree on if their arguments match. If it needs more later and cannot get it, the job
ends at once with that cause.

**Cost.** A rank with room to spare takes buffers for its room, not for what it is sent.

**Test.** `NoMemory.ACallInRoundsIsRepeated`.
