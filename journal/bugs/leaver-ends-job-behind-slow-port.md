# A member that left rightly ended the job, if its votes waited long for a slow port

**Found by** an independent tester (a model), part: the last fixes and their tests.

**How it showed.** Two ranks reduced 1 KiB in 500 teams, and node 0's port had 300 kbit/s. Rank 1 had its decisions first, and left. Its votes
kept arriving for 30 s, but rank 0 ended the job with "waits for rank 1, which is leaving" (P7).

**Cause.** Once a member was leaving, a step got four silence limits for its decision, and more only while a rank was behind with its socket.

**Fix.** It also gets more while any socket of the job has a vote that somebody may be missing, and that has been on its way for over the silence limit. Heartbeats spread that, since the slow port may be a third node's.

**Tried and failed.** Giving that time in any overload [hung a true wait](leaver-ends-job-behind-slow-leader.md) on a path with jitter.

**Cost.** A call that truly waits for a leaver has its error later while votes take that long.

**Test.** `network.SlowLeaver`. `system.LeavingAmidJitter` holds that the true wait still ends.
