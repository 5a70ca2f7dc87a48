# A suspended job of 0.5.0 lost its folder to this version

**Found by** an independent tester (a model).

**Cause.** [An earlier fix](other-users-lock-blocks-resume.md) counted a lock only beside a second, which 0.5.0 does not take.

**Fix.** For a claim of 0.5.0 the first is enough.

**Test.** `restart.owners.Members`.
