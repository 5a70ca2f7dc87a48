# A child that was forked at the limit of descriptors was missed by the deadlock detector

**Found by** an independent tester (a model), part: the third batch of fixes.

**How it showed.** A wait for that child's store ended the job with "can never end".

**Cause.** [Its mark](child-that-closes-descriptors-false-deadlock.md) needs a free descriptor in the child. So did
giving up the rank's port, which such a child therefore kept.

**Fix.** The child first closes the rank's socket, which it never uses, and then makes its mark.

**Cost.** None.

**Test.** `system.Deadlock.NotWithAChild`.
