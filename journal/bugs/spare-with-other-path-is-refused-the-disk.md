# A spare in another working folder was refused its own run's checkpoint

**Found by** an independent tester (a model).

**How it showed.** A job without a name lost both holders of a piece. Node 0 moved to a spare with another working folder, was told that the folder "belongs to another job", and the job ended with restarts left.

**Cause.** The fix for [members of one script](member-gets-other-folders-checkpoint-under-restarts.md) compared paths in every restore from disk, also across machines.

**Fix.** A claim has the number of rank 0's launcher, and a hash of that rank's own paths. Within one run, paths count only against those that the same launcher had in the last claim.
The number alone would refuse the spare's second restart. The input's contents are still compared.

**Cost.** Two more fields in a claim. As in memory, members that differ only in their paths are not told apart when rank 0 has just moved.

**Test.** `restart.owners.Losses`, the spare's test.
