# A paused sender held up the other senders

**Found by** an independent tester (a model), part: transport.

**How it showed.** With a stock kernel's socket buffer, flushes to a node waited out the pause of another of its
senders.

**Cause.** The paused sender's unused grant filled the pool.

**Fix.** Once a datagram that left 50 ms after the last grant has been answered, the granted train is in no
queue of this node's link (`Stall`), and the next sender gets [one train beyond the
pool](polling-gets-starve-incoming-puts.md). A timer alone was ruled out: on a slow link it would grant without
bound.

**A slip.** The first form of this took a pool that trades kept full for a stalled one. Behind 10 Mbit/s, 8 of
248 all-to-alls of `short_queue` then queued for up to 274 ms, against none before. Trades now stop first, and a
train goes beyond the pool only if that does not help (`sim.short_queue.trades_are_no_stall`).

**Cost.** The others still lose about 50 ms for each paused sender that gets a turn, and then have one train at
a time. A stalled socket sends a small probe after 50 ms, and then ever more rarely.

**Test.** `Starvation.PausedSendersLetTheOthersIn`.
