# A `real(10)` array restored into `real(16)`

**Found by** an independent tester (a model).

**How it showed.** The restore succeeded, and 1 became 2e-4942.

**Cause.** These kinds, their complex pairs and `integer(16)` had no tag, so only their sizes were compared.

**Fix.** They have tags of their own in checkpoints. Collectives keep the empty one, since C++ calls `long double` "f128" whichever of the two it is. For the same reason, "f128" matches both in a restore.

**Cost.** None. Stored checkpoints without these tags match as before.

**Test.** `restart.forms.Shapes`.
