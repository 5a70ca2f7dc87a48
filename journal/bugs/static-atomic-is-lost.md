# A PE's own C atomic on a static variable can be lost beside a peer's

**Open.** OpenSHMEM leaves that mix undefined, but it worked in 0.4.1.

**Found by** a model that read the manual, which stated it as a limit.

**How it shows.** One PE counts with `__atomic_fetch_add`, and another with `shmem_long_atomic_inc`. The total is too low.

**Cause.** A lane reads and writes the word [through `/proc/self/mem`](../openshmem-statics.md), in two calls.

**Test.** The expected failure `known.static-atomic-is-lost`.
