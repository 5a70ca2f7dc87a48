# A folder that one node cannot use is not refused

**Found by** an independent tester (a model).

**How it showed.** It was read-only or forbidden on node 1. No call failed, and nothing reached the disk while the job ran.

**Cause.** Only node 0 tried a write, and an error on another node counted as success.

**Fix.** Every node makes and removes a file in the job's folder. Any error but a full disk or `EIO` gives `invalid_argument` on all ranks.

**Cost.** One empty file for each node and attempt.

**Test.** `restart.disk_writers.Sharing`.
