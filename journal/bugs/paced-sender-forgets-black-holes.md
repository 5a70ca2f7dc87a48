# A paced sender kept forgetting which paths drop large datagrams

**Found by** the simulator's `busy` suite, seeds 230 and 1005.

**How it showed.** With endless large puts to 26 nodes or more, over paths that drop large datagrams without
ICMP, no other call ended for 40 s.

**Cause.** The losses started the pacer. Under it a round of all peers took longer than a guess about a path
lives, so each turn began with a lost datagram, and the rate never rose.

**Fix.** No limit of a path expires for a socket while its pacer holds it back.

**Cost.** While a socket is paced, it keeps to small datagrams on a path that has been mended.

**Test.** `sim.busy`, whose seed 230 hung.
