# A child's look at the input counted as the job's read

**Found by** an independent tester (a model).

**Cause.** [The comparison of variables and input](unnamed-member-takes-skipped-ones-checkpoint.md) called `tee` whenever the library was loaded.

**Fix.** That is undone.

**Test.** None in the project. The tester's script passes.
