# A verdict that begins near its deadline behind a slow port may split a step

**Open.** No fix has been built.

**Found by** the simulator: 1 of 2,000 fresh seeds of `slow_silence` (1200001842), and 1 of 2,000 of
`queued_vote_lost_node` (1200000669).

**How it shows.** A node's way out carries 0.2 or 0.8 Mbit/s, and another node is lost. An allreduce succeeds on the slow
node and fails on the other survivor (P6).

**Cause.** The survivors halt with under 0.2 s left, and flood every 10 ms. By reading the traces, the slow node's decision
then waits behind its own floods, in a queue too new to be known, while the other sees no progress for 0.15 s and settles.

**Left to try.** Send a decision that another node has asked for ahead of the volunteered ones, and repeat no flood that
the echo shows to be still on its way.

**Test.** `sim.slow_silence.floods_split` and `sim.queued_vote_lost_node.floods_split` expect the failures.
