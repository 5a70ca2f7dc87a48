# On sshfs, a restart took the only job off the disk

**Found by** an independent tester (a model).

**How it showed.** Node 0 moved to a spare and back. The job said that a later one had taken over, and wrote no more.

**Cause.** That machine's cached listing named a claim which the run had since removed.

**Fix.** [No listing comes from that cache.](cached-listing-gives-other-jobs-state.md)

**Cost.** That of the fix for all listings.

**Test.** `restart.file_systems.Sshfs`, with runs in turn in place of restarts.
