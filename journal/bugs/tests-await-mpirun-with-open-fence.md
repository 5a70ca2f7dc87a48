# Two tests waited for an mpirun that hangs in its own ending

**Found by** CI, and traced by an independent tester (a model).

**How it showed.** `test_ranks_in_the_fence_of_another_library_are_named` timed out after the right error, in 8 of 1,096 runs. In 91 more, `mpirun` crashed, which passed.

**Cause.** PMIx 4.2.2 releases an open fence twice if two of its ranks disconnect at once. The test also missed its aim: PMIx does not pair a wildcard's fence with that of a list.

**Fix.** A shell around each rank prints its status and stays, and the test ends `mpirun` itself. The stranger fences the list, and the test demands the text of that path. A reviewer (a model) saw that the wildcard had so lost its test, and it has one again.

**Cost.** None.

**Test.** That one and `test_the_deadline_names_the_missing_rank`, in `launch.other_launchers.OpenMpi`. That `mpirun` ends is checked by `test_mpirun_ends_after_the_deadline`, whose fence has one rank.
