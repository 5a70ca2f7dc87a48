# Two cards with one address do not take over for each other

**Open.** No fix was tried. [An earlier fix](stuck-card-ends-job-with-fixed-ports.md) caused it.

**Found by** an independent tester (a model).

**How it shows.** Each machine has one /32 on both cards of `--interface e0,e1`. The job fails when e0 goes down. It goes on if that address is also on `lo`.

**Cause.** The second card is dropped as a duplicate, and the one rail is tied to the first device that has the address.

**Test.** None.
