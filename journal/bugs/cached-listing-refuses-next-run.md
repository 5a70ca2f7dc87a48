# On sshfs, the third of three short runs failed

**Found by** an independent tester (a model).

**How it showed.** With runs on machines a, b and a, the last gave "holds other files".

**Cause.** sshfs repeats the listing of a folder for 20 s, and only removals had distrusted it. The claim took a number that was in use, and its draft could not be removed while its lease was open.

**Fix.** [No listing comes from that cache.](cached-listing-gives-other-jobs-state.md) The loser of a real race is told that the folder is in use.

**Cost.** That of the fix for all listings.

**Test.** `restart.file_systems.Sshfs`, but not for that race.
