# A spare that outlives all members keeps the job from its disk

**Open.**

**Found by** an independent tester (a model), in 9 of 9 runs.

**How it shows.** Every member is killed and started again, while a spare lives. The job fails after `--startup-timeout` with "too few launchers remember the job", though `--checkpoint-dir` has a checkpoint.
A new run goes on from that one, so nothing is lost.

**Cause.** An inherited vote [counts only beside a launcher that was in its last attempt](../votes.md). Only those know for sure who votes next, and how many restarts were used.

**A possible fix.** If successors have the votes of all members of the last attempt, every majority includes one of them. The vote record would have to tell a member from a lender, and count the restarts.
It is not built: the launchers' simulator has no disk, so nothing would check the new rule.

**Test.** `restart.KnownIssues.ASpareThatOutlivesAllMembersKeepsTheJobFromItsDisk`.
