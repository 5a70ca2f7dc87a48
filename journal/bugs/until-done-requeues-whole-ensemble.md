# One member's time limit queued a whole array again

**Found by** an independent tester (a model).

**How it showed.** A finished member ran again, emptied its output and ended as FAILED.

**Cause.** The last member's `SLURM_JOB_ID` is the array's own, and the script gave it to `scancel` and `scontrol`.

**Fix.** That member names itself as `JOB_TASK`. Only it does, since a job that a member submits inherits the variables of the array.

**Cost.** None.

**Test.** `launch.until_done.Requeues`, `test_the_last_member_of_an_array_queues_only_itself`.
