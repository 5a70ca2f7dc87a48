# A named job's unpacked backup resumed from another run's state

**Found by** an independent tester (a model).

**How it showed.** A backup was unpacked into a folder whose own run had had several shifts. The job went on from that run, with status 0, and the listing passed the folder.

**Cause.** The only sign of a mix was two jobs under one claim's number, and the folder's first claim had been removed.

**Fix.** The run of every checkpoint must be one that the newest claim lists as before it.

**Test.** `restart.owners.Copies`.
