# An engine on the fabric runs out of descriptors

**Found by** an independent tester (a model).

**How it showed.** Under a low `ulimit -Hn`, a job over `tcp` started, and later ended with an error that could name a sound node.

**Cause.** Connections open at their first use, and each takes a descriptor.

**Fix.** An engine checks at start-up that it can open two for each lane and peer, since both ends may connect at once. The error says how many are enough.
A later lack only delays a write, which is offered again.

**Cost.** A job that would have used few of its links is refused too, until the limit is raised.

**Test.** `fabric.Descriptors`.
