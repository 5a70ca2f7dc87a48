# A suspended job with an output server was ended

**Found by** an independent tester (a model).

**How it showed.** A job and its server were stopped together for longer than `--startup-timeout`. The launcher ended the run.

**Cause.** It looked only at the ranks outside the job.

**Fix.** It does not count while all its ranks that are in a job are stopped. This stays open for a launcher that has only servers: it cannot tell a suspension from a stop of its own ranks alone, which would hang the others. The launchers would have to tell each other, which has not been tried.

**Cost.** None.

**Test.** `restart.mpi_members.Suspensions`, and `known.suspended-job-with-output-server-is-ended` for what stays open.
