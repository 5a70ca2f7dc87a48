# A spare that outlived all members kept the job from its disk

**Found by** an independent tester (a model), in 9 of 9 runs.

**How it showed.** Every member was killed and started again, while a spare lived. The job failed after `--startup-timeout` with "too few launchers remember the job", though `--checkpoint-dir` had a checkpoint.

**Cause.** An inherited vote [counts only beside a launcher that was in its last attempt](../votes.md). Only those knew for sure who votes next, and how many restarts were used.

**Fix.** A member's vote record also has its attempt, the restarts, the version of its roll and the name of its checkpoint. If successors have the records of all members, and some launcher has that roll,
they know all that the members would bring to a restart from the disk. A record offers none of this once the ranks have left, or if no restart is left.

The record has since got a [copy on the local disk](pair-does-not-outlive-reboot.md), and [one member's is enough](spare-and-one-successor-ignore-the-disk.md). The names are now [in the run's trace](unnamed-job-restarts-from-step-0.md).

**What is left.** If no member's machine has kept its record, the job fails as before, and a new run goes on from the disk.

**Cost.** None.

**Tests.** `restart.returns.LoneSpares`, `restart.traces.Crashes`, `restart.LoneSpares` and `simulate-restarts --disks`.
