# Another user's empty call to MPI's port ended a job that used no MPI

**Found by** an independent tester (a model).

**How it showed.** Where `/dev/shm` was read-only, one connection ended the job with "MPI has lost its server".

**Cause.** Any call starts `landfall-pmi`, which made its folder before it asked who had called.

**Fix.** If it cannot make the folder, it hangs up on other users, and gives up only when a rank calls. It was not enough to ignore the server's end: Open MPI then runs each rank alone.

**Not mended.** A call still ends the job where `landfall-pmi` cannot run at all, or the kernel lacks `tcp_diag`.

**Cost.** None.

**Test.** `launch.other_users.SharedPlaces`.
