# Over IPv6, the second card of a subnet is never used

**Open in part:** before Linux 5.7, only root may bind a socket to a card.

**Found by** an independent tester (a model).

**How it showed.** Two cards on one subnet had routes of different metrics. All data left by the first, and the job ended when that died.

**Cause.** IPv6 takes the card of `IPV6_PKTINFO` for a hint if a source address comes with it.

**Fix.** Under IPv6 a rail sends from sockets that are bound to its card. The first shares the port of the one that listens, for firewalls, and
is connected so that it takes no arrivals. Binding the listening one would leave it deaf once the card's driver is loaded again.
The echoes at start-up name the card and no source.

**Cost.** One more descriptor for each rail of a thread.

**Test.** `test_two_on_one_subnet_are_kept_apart_whatever_their_metrics` of `network.OwnCardsOfIpv6`.
