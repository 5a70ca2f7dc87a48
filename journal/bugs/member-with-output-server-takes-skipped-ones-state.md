# Beside an output server, a member got a skipped one's state

**Found by** an independent tester (a model).

**Cause.** [The comparison of variables and input](unnamed-member-takes-skipped-ones-checkpoint.md) did not reach the disk.

**Fix.** A job with a folder [needs a name](../job-names.md).

**Test.** `restart.owners.Members`.
