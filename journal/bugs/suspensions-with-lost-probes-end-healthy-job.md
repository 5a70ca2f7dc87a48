# Four suspensions ended a healthy job, if a keep-alive was lost in each

**Found by** an independent tester (a model), part: the last batch of fixes.

**How it showed.** With `--max-restarts`, all processes were stopped for 5.5 s and ran for 1 s, in turn, with a cut of 1.8 s
in each suspension. The fourth time a launcher said "rank 0 is stopped, and the machine of node 1 does not answer".
It is what [an earlier fix](repeated-suspensions-end-healthy-job.md) left.

**Cause.** One lost keep-alive ends a connection, and a stopped launcher cannot call again. It looked once at each waking,
before its new calls, and took four such looks for one outage.

**Fix.** A launcher looks once a second, and ends the job only if every look of four silence limits found it lost. A look
that comes late, because the launcher itself did not run, begins the count anew.

**Considered and not built.** A longer limit for the connection. It also ends one that a stopped peer has let fill up, which
TCP probes ever more rarely, so that the peer's machine would seem not to answer.

**Cost.** A launcher whose machine is lost ends its stopped rank up to 3 s later.

**Test.** `network.LostProbes`.
