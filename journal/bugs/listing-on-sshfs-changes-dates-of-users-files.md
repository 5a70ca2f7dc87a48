# On sshfs, a listing changed the dates of the user's files

**Found by** an independent tester (a model).

**Cause.** [The refresh of a listing](cached-listing-hides-newest-checkpoint.md) set the times of plain files too, and sshfs cannot omit one.

**Fix.** Only folders are refreshed. Those still get a new date.

**Cost.** None.

**Test.** `restart.file_systems.Sshfs`.
