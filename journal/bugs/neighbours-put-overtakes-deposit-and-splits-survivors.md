# A neighbour's put overtook the deposit, and survivors differed on the step

**Found by** an independent tester (a model), part: the deposits.

**How it showed.** [`hidden_decision`](hidden-queue.md) on real processes, where the node's second rank puts 1 MiB right after a barrier and
the node has one core: 12 of 24 jobs split with the leader at nice 19, and 5 of 48 without.

**Cause.** The leader queued its deposits and woke its neighbours at once. The deposits left only at the end of that pass.

**Fix.** It logs the decision as unconfirmed in that pass, and shows it in the next. None of the tester's 24 jobs splits.

**Tried.** One draft logged nothing before the next pass, and lost a mismatch that an alarm overtakes. Another logged it as final at once, and split
steps in `late_decisions`: the engine takes all but a rank's last such decision for shown.

**Cost.** One more pass of the leader, and one more record in its log, in each step of three nodes or more.

**Test.** `unit.StepHandler.ANeighbourSeesADecisionOnlyOnceItsDepositsHaveLeft`.
