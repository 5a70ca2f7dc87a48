# A cold start on a long path sends over 10% more datagrams than blocks

**Open.** It costs small datagrams, and no call fails or answers wrongly.

**Found by** the simulator's `overhead` suite, seeds 3 and 27.

**How it showed.** The first three all-to-alls at 32×8, with 2 ms of delay, send 10.6% and 12.3% more datagrams
than their blocks need. The suite allows under 10%.

**Cause.** In seed 27, two fifths of the excess are lone acknowledgments and grants, nearly as many are asks and
notices, and a tenth are probes. Most asks get two notices, since the ranks of a node open their regions one
after another.

**Tried.** [Holding notices back, and answering probes with
grants](../blocks-are-puts.md#long-paths-and-slow-ports), saved under half a point each. Without any second
notice, seed 27 would still be near 11%, so that was not built.

**Test.** `sim.overhead.known_cold_start_3` and `_27` are expected to fail. Seeds 0 to 2 must pass.
