# Under mpiexec, a program that had recovered was still killed if it had two jobs at once

**Found by** an independent tester (a model), part: fixes to the launcher.

**How it showed.** As in [mpiexec-kills-program-that-recovered](mpiexec-kills-program-that-recovered.md), if another Job was open
throughout, or if the aborted one was destroyed only after the second had been left. No release had this.

**Cause.** Only a join with no job open cleared the mark of failure. And a rank that makes no call on an aborted job reports the
failure in its destructor, which set the mark again.

**Fix.** Leaving any job in good order clears the mark, as all ranks take part in it. Another rank's abort does not set it if a job
was left since the aborted one was joined. The rank that aborts reports at once, so it alone knows which came first.

Other failures [followed](mpiexec-kills-recovered-after-late-notice.md).

**Cost.** Reading the change shows none.

**Test.** `launch.other_launchers.Mpich`, `test_a_job_that_is_left_after_an_abort_is_a_recovery_beside_any_other`.
