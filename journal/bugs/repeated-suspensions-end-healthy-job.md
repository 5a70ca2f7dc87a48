# With `--max-restarts`, a job that was suspended four times in a row was ended as lost

**Found by** an independent tester (a model), part: the fixes of failure detection.

**How it showed**. All processes were stopped for 5.5 s and ran for 1 s, in turn, and the launchers woke first. The
fourth time, one said "rank 0 is stopped, and the machine of node 1 does not answer".

**Cause**. `stopped-rank-holds-launcher.md` asks when a connection was last acknowledged. The connections between
launchers that may restart had no keep-alives, so a stopped launcher sent nothing, and nothing was acknowledged.

**Fix**. They have keep-alives, as the others do.

**Cost**. A TCP keep-alive every 2 s on each such connection while it is idle.

**Test**. `network.TimeSlices`.
