# A checkpoint that was sealed without node 0 had no `was-whole`

**Found by** a developer (a model), by reading.

**How it showed.** Node 0 was lost during a job's first checkpoint, and the others completed it. If its record was then lost, the next run began afresh instead of failing.

**Cause.** Only node 0 made the mark.

**Fix.** At the job's end, the node with node 0's second copies makes it too. It may not do so sooner, since node 0 may remove a checkpoint that only others have seen whole.

**Cost.** Three more calls to the disk on one node, once. If that node is lost as well, the mark still waits for the next claim.

**Test.** `restart.owners.Losses`.
