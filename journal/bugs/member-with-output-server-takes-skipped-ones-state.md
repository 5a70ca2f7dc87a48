# Beside an output server, a member got a skipped one's state

**Found by** an independent tester (a model).

**Cause.** [The comparison of variables and input](unnamed-member-takes-skipped-ones-checkpoint.md) did not reach the disk.

**Fix.** None. That comparison is undone, so this is a form of the open bug.

**Test.** `known.unnamed-member-takes-skipped-ones-checkpoint` shows the plain form.
