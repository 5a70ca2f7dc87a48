# A rank that died just after its last vote made the job run again

**Found by** an independent tester (a model).

**How it showed.** `leave` succeeded on the other ranks, which appended their results. The job restarted, they appended them again, and the status was 0.

**Cause.** The rank told its launcher only after the vote that it had left.

**Fix.** It also says so just before the vote. If it is not heard of again, its launcher counts it as having left. Should the vote fail, the survivors report that, and one launcher that sees a failure is enough for a restart.

**Cost.** One more message for each rank. If all ranks die within the last vote, the run fails without a restart, as it does a moment later.

**Test.** `restart.exits.LastVotes`.
