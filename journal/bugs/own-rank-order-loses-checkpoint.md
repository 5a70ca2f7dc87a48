# A checkpoint was called lost if a Bootstrap had its own order of ranks

**Found by** an independent tester (a model), part: operator.

**How it showed.** Ranks were numbered round-robin over three machines. After one killed rank all launchers said
that the checkpoint was lost, though they held both copies.

**Cause.** The ledger looked the job's rank up in the launcher's layout.

**Fix.** A stored piece also carries the launcher's number for its rank.

**Cost.** A job's first checkpoint or restore takes one more small collective for every 256 ranks.

**Test.** `restart.checkpoints.OwnBootstraps`, `test_ranks_may_be_numbered_otherwise_in_each_attempt`.
