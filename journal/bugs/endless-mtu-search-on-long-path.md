# The search for a smaller MTU took half a minute behind a slow port, and did not end on a long path

**Found by** the simulator (`long_path` 1200000961; `links_in_overload` 510, 902, 1275, 1850, 1200000134 and 1200000740).

**How it showed.** A path with a delay of 0.96 s and an MTU of 65,535 began to drop all over 1,280 bytes. The job made no
progress, and gave no error. Behind a port of 400 kbit/s such a step stalled for up to 29 s.

**Cause.** The search has up to three steps, and each takes five rounds of resends. But a guess lived for 4 s, however long a
round took. On the long path the guess of 1,500 bytes expired after one resend, and the next four, at the full size,
led to the same guess again. Behind the slow port the search did end, but its result expired at once, and it began anew.

**Fix.** After two rounds of over 0.4 s each in which nothing has arrived, the sender goes straight to 1,280 bytes without
trains. So it does if one piece is lost for the eighth time in such a round. The next resend already follows that guess, which
lives for at least four times as long as the rounds took. One slow round alone changes nothing, since a cut or a pause makes one.

**Tried.** Holding a guess for eight measured round trips. The seed still hung: a measured round trip is capped at 0.25 s.

**Cost.** A slow path that would take 1,500 bytes gets 1,280 and no trains. So does, for 4 s or more, a slow one that loses the
same piece twice by chance while nothing else is out.

**Test.** `unit.Starvation.*LongPath*`, `sim.long_path.search_for_the_mtu_ends` and `sim.links_in_overload.slow_search_for_the_mtu`.
`unit.Starvation.ACutThatTakesAResendLeavesTheMtuAlone` guards the other side.
