# Thousands of persistent requests, started in differing order, stalled for minutes

**Found by** an independent tester (a model), part: the MPI preload.

**How it showed.** Two ranks started 20,000 persistent allgathers in opposite orders, and were not done after 45 s. In the
same order it took seconds.

**Cause.** Each request has a team of its own, and each start and test was a pass over all active teams. The watcher tests every
request while it holds the lock that every start needs. Between nodes, a turn of a connection also summed all its queues anew for
each one that could not send.

**Fix.** With 1,024 active steps or more, a pass is followed by a break as long as itself, of 25 ms at most. Only a caller that
waits makes a pass during the break. The sum is taken once, and again only after a queue has sent. These two bring the case to 2 s within
a node, and to 23 s between nodes on a busy machine. `MPI_Startall` now takes the requests in the order of their making, which
brings that to 2 s as well. Started one by one, or with one rank far behind, they still take up to half a minute there,
since a pass sends only a few trains.

**Tried and failed.** A break of 25 ms after each 25 ms of the watcher's look, alone.

**Cost.** So many steps that nobody waits for get half of a thread's time.

**Test.** `OppositeOrders.OfManyStartsTakeNoMinutes`, under both MPIs. It fails without the fix within a node. Between nodes it
has too few requests for that, since 20,000 cost too much on a busy machine.
