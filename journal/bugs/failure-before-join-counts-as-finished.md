# Behind a pipe, a member that fails before it joins counts as finished

**Open.** Demanding that some rank of the launcher has joined mended it, but would refuse an output server on a node of its own.

**Found by** an independent tester (a model).

**How it shows.** With `./model | tee`, `landfall finished` says yes, and the script marks the member as done.

**Cause.** [A rank that has formed no job](finished-misjudges-program-without-job.md) counts as finished, and the pipe hides the status.

**Test.** The expected failure `known.failure-before-join-counts-as-finished`.
