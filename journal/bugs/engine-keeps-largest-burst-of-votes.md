# An engine kept room for its largest burst of votes

**Found by** `sim.memory.2`, after other changes had shifted its schedule.

**How it showed.** The engines held 385 kB after 1,479 steps, and 443 kB after 8,714.

**Cause.** A heap profile put 24 of those 58 kB on the buffer into which the control thread reads a vote log. It doubled with each larger burst, and never shrank.
Most of the rest is connections that open at their first use, and tables of open accesses.

**Fix.** That buffer lasts for one reading. The rest still takes some seeds over the suite's bound, as `sim.memory.queues_still_fill` shows.

**Cost.** A few allocations for each log that has news, in the control thread.

**Test.** `sim.memory.2`.
