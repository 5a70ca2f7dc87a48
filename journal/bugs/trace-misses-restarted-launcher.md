# A trace does not lead to a launcher that has been started again

**Open.** No fix was tried.

**Found by** an independent tester (a model).

**How it shows.** Launcher 0 is lost, and a spare returns at a new address. It never meets launcher 1, which was started again meanwhile.

**Cause.** A recalled address is called [only for the process that had it](trace-joins-job-of-another-rendezvous.md).

**Test.** None.
