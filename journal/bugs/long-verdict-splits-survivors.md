# With some 900 steps in doubt, survivors failed different ones

**Found by** an independent tester (a model), part: leads.

**How it showed.** After one crash, with 1,200 reductions of 1 KiB in doubt on a node, 315 of them failed
there and succeeded elsewhere.

**Cause.** The engine published its verdict in 1 MiB of the node's segment, and cut off the rest. A step that
was not found there failed.

**Fix.** The verdict has no buffer of its own. Each record of a leader's log names the leader's slot, and the
engine writes each decision into that slot, as the leader would have. It leaves a slot alone that has gone on
to another step or shows the decision already.

**Tried and failed.** Only considered: a larger buffer moves the limit and counts against `ulimit -v`. Holding
votes back while the buffer is full could deadlock, since nodes reach their steps in different orders.

**Cost.** 8 more bytes for each record of the log. The segment is 1 MiB smaller.

**Test.** `unit.LongVerdict.ReachesEveryStepThatWasDecided`.
