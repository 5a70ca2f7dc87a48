# A member that leaves rightly ends the job, if its votes wait long for a slow port

**Found by** an independent tester (a model), part: the last fixes and their tests.

**How it shows.** Two ranks reduce 1 KiB in 500 teams, and node 0's port has 300 kbit/s. Rank 1 has its decisions first, and leaves. Its votes
keep arriving for 30 s, but rank 0 ends the job with "waits for rank 1, which is leaving" (P7). 0.4.0 has it too.

**Cause.** Once a member is leaving, a step gets four silence limits for its decision, and more only while a rank is behind with its socket.

**Tried and failed.** Giving that time in any overload cured this, but [hung a true wait](leaver-ends-job-behind-slow-leader.md) on a path with jitter.

**Open.** The time could also be given while votes keep coming from the leaver's node. That was not tried.

**Test.** The expected failure is `known.leaver-ends-job-behind-slow-port`.
