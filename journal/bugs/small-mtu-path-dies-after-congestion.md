# Congestion killed a route with a small MTU

**Found by** an independent tester (a model), part: transport.

**How it showed.** On a route with an MTU of 1,200, some 2 s of congestion ended the job as a dead link.

**Cause.** A crawling pacer forced datagrams of 1,280 bytes, whatever was known of the route. The kernel refused
them all, so the pacer crawled for good.

**Fix.** `Egress` takes the smaller of 1,280 and the known MTU, both for sending and for a guess.

**Cost.** Reading the change shows none.

**Test.** `Egress.KeepsToASmallRouteAtACrawl`.
