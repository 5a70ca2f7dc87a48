# A run that resumed on another number of nodes gave other results

**Found by** an independent tester (a model).

**How it showed.** A chaotic model with a global sum in each step ended at 0.61 instead of 0.70, with status 0. The manual promises the same bits on any number of nodes.

**Cause.** A reduction of up to 1 KiB travels in votes, which add within each node and then by rounds of nodes. Larger ones were already added in the order of ranks.
`min` and `max` followed the placement too, for two zeros or two NaNs.

**Fix.** A vote carries each floating-point sum as three integer digits at fixed powers of two, so that no order matters. That takes 32 bytes, and a call with over 32 sums now goes as blocks, in the order of ranks.
The choice depends on the count alone. `min` and `max` give the same bits in either order.

| Not built | Why |
|---|---|
| Blocks for every floating-point sum | A scalar would take a datagram from each rank to each node. |
| A fixed tree over the ranks | A node whose ranks are not consecutive would pass on each term. |
| An exact sum | It takes 270 bytes, so a vote would hold three. |

**Cost.** Small sums differ in their last bits from those of earlier versions, and mostly are nearer the exact sum. A sum of 33 values up to 1 KiB takes as long as one just over 1 KiB.

**Tests.** `Calls.AllreduceGivesTheSameBitsWhereverTheMembersRun` in `system.calls.*`, `unit.WideSum` and `unit.MinAndMax`.
