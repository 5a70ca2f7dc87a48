# A get of memory that kept changing never ended on a slow port

**Found by** an independent tester (a model) that tried the transport's fixes. 0.4.0 has it too.

**How it showed.** Gets of 64 KiB from a table of live counters hung without an error, behind a port of 10 Mbit/s
with room for 6 kB, and on loopback with `--network rate=1Mbit`. Unchanging memory took 5 s.

**Cause.** A reply that was cut for a larger MTU travels in fragments, and the queue held fewer than it had. The
fragments of several tries add up only if their payloads have one checksum, and each try read the heap anew.

**Fix.** The second resend of any piece copies it, and all later ones send that copy. That covers a put whose source
changes, which hung in the same way.

**Tried first.** Copying at the first resend. Three planted bugs then went uncaught, in each of which a lane resends
from a buffer that it has given back. It also costs a copy for every loss.

**Cost.** A copy of each piece that is lost twice, until it arrives.

**Test.** `unit.Starvation.AGetOrPutOfChangingMemoryEndsThoughEachTryLosesAFragment`.
