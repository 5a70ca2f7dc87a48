# Polling gets held up all puts to their node

**Found by** an independent tester (a model), part: transport.

**How it showed.** While a node's ranks polled remote words with gets or atomics, puts and blocks for that node
stood still, with no error. It took a small pool of credit: a cold start, or a stock kernel's socket buffer.

**Cause.** Awaited replies count as lent credit, and a get is always allowed one for each peer. In a pool of one
train, a single reply left no room for any grant.

**Fix.** `Credit::overdraw` grants one train beyond the pool, to the first sender in turn that holds nothing,
and the next only when that train has come. The rule in `Credit::grant` is unchanged: loosening it would let an
account drop out of the queue for good.

**Cost.** One more train may be on its way to a socket. If that overflows a small buffer, it is resent.

**Test.** `Starvation.PollingGetsLetPutsIn` and `Starvation.AGetFromAPausedNodeLetsPutsIn`. The simulator's new
suite `busy` hung in 7 of its first 400 schedules before the fixes of this family.
