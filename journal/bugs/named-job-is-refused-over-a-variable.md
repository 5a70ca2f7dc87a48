# A named job was refused its checkpoint over a variable

**Found by** an independent tester (a model).

**Cause.** [The comparison of variables and input](unnamed-member-takes-skipped-ones-checkpoint.md) also bound a job that had left.

**Fix.** That is undone.

**Test.** None in the project. The tester's script passes.
