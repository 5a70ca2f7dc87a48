# With fixed ports, a stuck card blocks the sound one

**Found by** an independent tester (a model).

**How it showed.** One of two cards stopped sending and kept its queue. With `--port`, the job ended within 20 s and blamed the sound card.

**Cause.** All rails sent from the one socket that listened, and shared the sockets of the spare flows. Linux charges a datagram to its socket
until the card has sent it, so probes for the dead rail used up the buffer of all.

**Fix.** Each rail has its own sockets, bound to its address with the same port. A read takes the rails in turn, and a sleep waits on one `epoll` of them.

**Cost.** With several rails, a read makes up to one system call for each, and a thread holds more descriptors.

**Test.** `test_one_that_is_stuck_fills_only_its_own_sockets` of `network.OwnCards` and `network.OwnCardsOfIpv6`.
