# The listing passed a copy without checkpoints

**Found by** an independent tester (a model).

**How it showed.** A slow copy of a running job had no checkpoint left. The listing exited with 0, and the restore failed.

**Cause.** It judged each checkpoint, but never the job's folder as a whole.

**Fix.** It exits with 1 for a folder that once had a whole checkpoint and has none, that mixes two runs, or that lacks its job's name.

**Cost.** None.

**Test.** `restart.owners.Copies`, `test_the_listing_fails_a_copy_that_lacks_its_checkpoints`.
