# The preload refuses programs whose `LANDFALL_JOB` differs

**Open.** **Found by** an independent tester (a model).

**How it shows.** `MPI_Init` aborts if a model has a name, and its server in the same world has none or another.

**Cause.** The preload's own job spans the world, and its census compares the names, though it takes no checkpoint. No fix was tried.

**Test.** `known.preload-refuses-jobs-of-different-names`.
