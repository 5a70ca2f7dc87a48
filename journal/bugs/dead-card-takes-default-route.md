# The datagrams of a card that is down leave by the default route

**Found by** an independent tester (a model).

**How it showed.** The card of a routed rail, or a job's only card, was set down. Blocks left by the management card, which `--interface` had not named.

**Cause.** A datagram named its card only among several rails, and only if the peer was on that card's subnet. Under IPv6 the name was
[only a hint](ipv6-second-card-is-never-used.md).

**Fix.** A rail names its card, also towards a router, if the job has several or was given `--interface`.

**Cost.** A routed rail whose card has no route of its own is now dead. Before, it used another card without a word. Nor can a routing daemon
lead a named card's datagrams round its failure: a job that wants that names an address on `lo`.
Under IPv4, Linux ignores a `blackhole` route for a datagram that names its card.

**What stays.** [The manual](../../docs/networks.md#dead-cards-and-paths) lists the cases in which the routes alone decide.

**Tests.** `network.RoutedRail`, `network.RoutedRailOfIpv6`, and `test_the_default_route_gets_nothing_of_the_only_one` of `network.OwnCards`. The expected failure
`known.dead-card-takes-default-route` shows the first case that stays.
