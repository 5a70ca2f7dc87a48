# A rank found work for which nothing had woken it

**Found by** the simulator's `staggered` suite, seed 401000176.

**How it showed.** A pass that no datagram, bell or deadline had prompted made a grant.

**Cause.** Every pass took the socket's limit anew from the time and from the node's other sockets. Nobody would
have waited for ever, since the data of earlier grants was still to come.

**Fix.** Only a pass that has received something changes the limit.

**Cost.** A socket's limit follows the time and the node's other sockets only at its next arrival.

**Test.** `sim.staggered.no_grant_unprompted`.
