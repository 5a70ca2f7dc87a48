# A vote that nobody needed hid a dead link, and the job hung

**Found by** the simulator (`overlaps` 23725), in a run of its full campaign by an independent tester (a model).

**How it showed.** A link died one way, and all ranks waited for a vote on it without end and without an error (P4).

**Cause.** A socket sends its full probes to one peer on each node, and to two in all. A peer that is not asked is not silent. A rank still
awaited the acknowledgment of a message for a finished step, which [ends no job](unacknowledged-vote-of-finished-step-ends-job.md). But that
wait kept the node's turn for good. The vote that was needed went to another rank of the same node, whose silence therefore never counted.
Two such waits for any two nodes did the same.

**Fix.** A spent wait keeps its turn, but no longer counts against the turns of those that are needed.

Taking the turn away was not built: the peer may yet say that it misses that vote, and its silence would then count only from there.

**Cost.** While spent and needed waits both go unanswered, a rank probes up to four peers at once, not two.

**Test.** `sim.overlaps.spent_vote_hides_no_dead_link` and `unit.ProbeBudget.SpentWaitsHoldUpNoOther`. It was not shown on real processes.
