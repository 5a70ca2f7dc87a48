# A writer that is lost near the end drops the last checkpoint

**Found by** an independent tester (a model).

**How it showed.** A writer was killed after the last checkpoint, or paused over the last 200. The job ended with status 0, and the disk had step 299 or 101 of 300.

**Cause.** Each message was sent once, and dropped if the socket was full. At the end, a rank took any hang-up for success.

**Fix.** A rank keeps its last orders and the places of its newest pieces. Each call sends what is unsent, and all of it to a new writer. A writer says farewell, and one that hangs up without that is replaced, up to three times in one wait.

**Cost.** A new writer waits up to 5 s for a rank that has died, and then says that the checkpoint may be missing. A writer that is killed together with a rank of its node, or before all ranks are killed between two calls, leaves that part to the node with the second copies. A job of one node then loses that checkpoint, and `landfall run` has said that it may.

**Test.** `restart.disk_writers.LostWriters`.
