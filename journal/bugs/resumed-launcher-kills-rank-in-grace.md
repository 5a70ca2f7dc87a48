# A launcher that was resumed first killed a rank in its grace

**Found by** an independent tester (a model), from a chance failure of `launch.rendezvous.Suspensions`.

**How it showed.** A job got SIGTERM and was then suspended. If the launcher woke 0.1 s before the rank, it killed the rank, with 30 s of grace left.

**Cause.** From 5 s after any ending began, the supervisor killed every rank that it found stopped. Its own pause put off the end of the grace, but not that look.
Ctrl-Z, which does not stop the keeper, put off nothing.

**Fix.** A stopped rank is ended early only once the job has failed, and not within 2 s of the keeper's own pause. A pause now puts off every deadline of an ending:
MPI's grace, the time from SIGTERM to SIGKILL, and those of leftovers. So does the time in which the launcher of a job that has not failed is stopped.

**Cost.** After SIGTERM, ranks that all stay stopped hold the launcher for `--grace`, and not for 5 s.

**Test.** `restart.helpers.Suspended`.
