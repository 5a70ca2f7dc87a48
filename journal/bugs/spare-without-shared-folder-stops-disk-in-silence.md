# A spare without the shared folder stops the disk in silence

**Found by** an independent tester (a model).

**How it showed.** A spare lacked the mount. As node 1 it kept all checkpoints off the disk. As node 0 it wrote to its own disk, and said that step 60 was on disk.

**Cause.** The nodes looked for the claim only if it was made within the first call. A restart from memory did not wait for that, nor did a job on a full or stalled disk.

**Fix.** Each checkpoint repeats that check until every node has answered. If it fails, the job says so, and at its end reports no step as on disk. Node 0 also says so if the folder lacks the earlier attempts.

**Ruled out on paper.** An error, as in a first attempt, would end a job whose newest checkpoint may be only in memory.

**Cost.** A restart from memory waits for the claim.

**Test.** `restart.disk_writers.Sharing`.
