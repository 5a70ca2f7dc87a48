# Without the preload, a stopped MPI rank showed only after a minute

**Open** where all ranks of a launcher are stopped.

**Found by** a model that read the manual, which stated it as a limit.

**Cause.** Each look read all of `/proc`, so there were only four in a `--startup-timeout`. It also took a stopped helper for a stopped rank.

**Fix.** The launcher finds each rank's MPI process once, and reads its state four times a second. The attempt fails after 4 s.

**Cost.** A longer pause of one rank now needs `--silence`, as in any other job.

**What is left.** If all of a launcher's ranks are stopped, the whole job may be suspended, and launchers do not tell each other. The old limit holds then.
The expected failure is `known.only-launchers-watch-plain-mpi`.

**Test.** `test_a_rank_that_stays_stopped_outside_a_job_is_a_failure` in `launched.Endings`, under both MPIs.
