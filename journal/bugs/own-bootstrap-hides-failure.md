# The launcher exited with 0 after a failed job that had a Bootstrap of its own

**Found by** an independent tester (a model).

**How it showed.** The job failed, and every rank handled its error and exited with 0. So did `landfall run`.

**Cause.** The launcher took its exit status only from what a `Bootstrap` passes on.

**Fix.** The default of `Bootstrap::report` tells the launcher, which counts the error if that rank exits with 0. A program that provokes failures, as the system tests do, overrides `report`.

**Not chosen.** To count every halt would leave those programs, and `shmem_global_exit(0)`, no way out. A join that fails does not count, since a program may do without that job.

**Cost.** The default is inline, so a C++ program gets the fix when it is compiled again.

**Test.** `restart.ends.Faults`, `test_a_failed_job_with_its_own_bootstrap_fails_the_run_though_its_ranks_exit_with_0`.
