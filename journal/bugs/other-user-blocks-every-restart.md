# Another user's empty folder made every restart of an MPI job fail

**Found by** an independent tester (a model).

**How it showed.** The other user listed `/dev/shm`, and made the job's `landfall-mpi-N` with `.new` behind it. Each restart then failed at once, and the job ended with its checkpoint.

**Cause.** The name was drawn once for all attempts. The name itself was free between two attempts, and MPICH's files are named after it.

**Fix.** Each attempt draws its own, and another for the draft. The launcher finds them for removal by their beginning, among its own user's files.

**Cost.** None.

**Test.** `launch.other_users.SharedPlaces`.
