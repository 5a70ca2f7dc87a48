# A flap at a link's first write ends a job on the fabric

**Found by** an independent tester (a model).

**How it showed.** A card was down for 0.2 s as a lane first wrote to a peer. The job ended with "failed on the fabric: Network is unreachable".

**Cause.** Any error of `fi_writedata` counted as a lost write, and the link was given up. But that call also returns the error of `connect()`, with nothing posted.

**Fix.** With every provider, such a write is offered again. Its error is kept, and named if the link stays dead.

**Cost.** None.

**Test.** `fabric.FirstWrite`.
