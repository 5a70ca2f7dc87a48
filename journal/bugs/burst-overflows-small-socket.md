# On a path of milliseconds, a burst may overflow a small socket buffer

**Open.** No call fails, since what is dropped is resent.

**Found by** the simulator (`calm` 1200000055).

**How it shows.** With a stock kernel's buffer of 208 KiB, an MTU of 1,500 and a round trip of 4 ms, 24 of 2,111 datagrams overflow. The suite
allows 1%.

**Cause.** A socket lends what its buffer holds and what it drains in a round trip, since that much is on the wire. The simulated link has no rate, so
all of it can arrive in one instant. The trace has a burst of 123 datagrams for a buffer that holds 101.

**Why it stays.** Lending only the buffer would hold such a path to about 25 MB/s. Otherwise senders must spread a window over the round trip, which
changes the timing of every transfer, and is tuning. No code was tried.

**Test.** `sim.calm_bursts.socket_overflows` sets up such a path, and expects the failure. About one of its seeds in five shows it.
