# A restart erased the checkpoint before

**Found by** an independent tester (a model).

**How it showed.** After one restart the folder had step 50 twice. Step 40, the last state from before the model's trouble, was gone.

**Cause.** A restore from memory is written as a new checkpoint, and counted as one of the two that stay. So was a restore within an attempt.

**Fix.** One with the step and the checksums of the last takes that one's place, once it is whole. A new writer also recognizes such a pair.

Not to write it at all would make each restart wait for the disk's answer, and keep a damaged first copy.

**Cost.** None. The write was there before.

**Test.** `restart.owners.Restarts`, `test_a_restore_does_not_push_out_the_checkpoint_before` and the next.
