# The checkpoint example failed below a folder that it could not list

**Found by** an independent tester (a model), part: fixes to launching and the tools.

**How it showed.** "cannot write scratch/me/..", below a folder of mode 711.

**Cause.** [An earlier fix](example-checkpoint-lost-in-power-cut.md) always opened the parent to sync it. No release had this.

**Fix.** Only the rank that has made the folder does.

**Cost.** None.

**Test.** `launch.whole_jobs.Example` (`test_its_folder_may_lie_in_one_that_cannot_be_listed`).
