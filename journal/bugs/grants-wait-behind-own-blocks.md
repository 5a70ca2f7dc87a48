# A slow node's grants waited behind its own blocks

**Found by** the simulator's `slow_port` suite, seed 205000000.

**How it showed.** Behind a port of 1.4 Mbit/s each step took 45 s, which the judge takes for a hang. The port
carried first the node's own blocks, and only then the grants for the others'.

**Cause.** A window shrank only if a queue had stood for a whole round. A step that fits into one round finds
the queue empty at first, so every step queued all its blocks anew.

**Fix.** When four datagrams in a row have each waited for over a second, the window falls at once, by the ratio
of the tolerated queue to that second. The steps then take 30 s, with the way out nearly full. Shrinking faster
at the end of a round was tried first, and changed nothing.

**Cost.** After such a queue a window needs some dozens of rounds to grow back. The step in which a port turns
slow still queues what its windows allowed before.

**Not the same.** `queued_vote` 300300723 was listed with this seed, but shows no fault of the transport. Its
puts fill the link of 153 kbit/s for all of the judge's 40 s, and with a longer limit the schedule passes. The
limit is unchanged, so that seed still reports a hang.

**Test.** `sim.slow_port.grants_behind_blocks` and
`CongestionWindow.FallsAtOnceWhenSecondsOfDataQueueWithinARound`.
