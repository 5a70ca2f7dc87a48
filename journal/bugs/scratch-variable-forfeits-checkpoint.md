# `SCRATCH=$(mktemp -d)` cost an unnamed job its restart

**Found by** an independent tester (a model).

**Cause.** [The comparison of variables and input](unnamed-member-takes-skipped-ones-checkpoint.md) refused every change.

**Fix.** That is undone.

**Test.** `restart.checkpoints.OwnBootstraps` and `fit.tools.Debuggers` failed with it.
