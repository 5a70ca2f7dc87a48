# A verdict that began near its deadline behind a slow port split a step

**Found by** the simulator: 1 of 2,000 fresh seeds of `slow_silence` (1200001842), and 1 of 2,000 of
`queued_vote_lost_node` (1200000669).

**How it showed.** A node's way out carried 0.2 or 0.8 Mbit/s, and another node was lost. An allreduce succeeded on one
survivor and failed on the other (P6).

**Cause.** The survivors halted with under 0.2 s left, and their first floods built a queue too new to be believed.

- An engine that had not yet seen any progress counted as stalled for ever. One settled 0.03 s after its halt.
- The 0.15 s for which progress is awaited made no allowance for the time that floods were taking.
- After eight unanswered floods a contact gets one a beat. That also held back the first echo, so the slow node saw no
  sign that its questions were arriving, and left before the answers.
- Half of the queue was floods for the lost node.

**Fix.** The halt counts as progress. Members spread the longest delay of a flood that came in order, and wait that much
longer. The first echo leaves at once. A node that is out of touch gets one flood a beat from the start.

The first two alone left 1200000669. Sending only the used part of the cause was built and dropped: it changed next to
nothing, and would have let alarms through the links of `tiny_link`, which tests the case that none pass.

**Cost.** Such an error comes later by the floods' delay. The format of an alarm changed.

**Test.** `sim.slow_silence.floods_split_no_step` and `sim.queued_vote_lost_node.floods_split_no_step`.
