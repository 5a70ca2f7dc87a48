# On sshfs, a restore passed over the newest checkpoint

**Found by** an independent tester (a model).

**How it showed.** Step 200 was reported as on disk. The next run had its node 0 on the other machine, and began at step 100 with status 0.

**Cause.** sshfs repeats the listing of a folder for 20 s, and only removals had distrusted it. That machine had listed the checkpoint before its record came.

**Fix.** [No listing comes from that cache.](cached-listing-gives-other-jobs-state.md)

**Cost.** That of the fix for all listings.

**Test.** `restart.file_systems.Sshfs`.
