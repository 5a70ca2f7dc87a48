# A machine whose ranks hung before joining was never replaced

**Found by** an independent tester (a model), part: restarts.

**How it showed.** All six restarts went to that machine while the spare waited.

**Cause.** The error named the late node, but no launcher blamed it.

**Fix.** Node 0 blames the first node whose part of the gather is missing at the deadline.

**Cost.** None.

**Test.** `restart.runs.Troubles`, `test_a_machine_whose_ranks_hang_before_they_join_is_replaced`.
