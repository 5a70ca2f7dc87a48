# The gate of the tcp provider could shut a socket that had a silent caller's descriptor

**Found by** an independent tester (a model), by reading.

**How it showed.** A silent caller's socket was closed, and a spare endpoint's listener got its descriptor. Sixteen more silent callers then shut that listener down. It was not seen in a real job.

**Cause.** The gate knew its silent callers only by their descriptors, and does not see `close`.

**Fix.** It also keeps each socket's inode, and forgets a caller whose descriptor has another.

**Cost.** Up to 17 calls of `fstat` for each silent caller.

**Test.** `unit.TcpGate.SparesAListenerThatHasASilentCallersDescriptor`.
