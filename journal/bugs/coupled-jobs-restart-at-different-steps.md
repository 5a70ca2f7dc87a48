# Two coupled jobs restart at different steps

**Open.** **Found by** an independent tester (a model).

**How it shows.** Ocean and atmosphere share one MPI world, and each has its own job and folder. A fault between their checkpoints of one step restarts them at steps 20 and 10, with status 0.

**Cause.** Each job restores its own newest checkpoint. Nothing says that the two belong together.

**Weighed, not built.** A refusal of different steps would also stop the members of an ensemble, which share a world in just this way. To go back to a common step, the program would have to declare the coupling.

**Test.** `known.coupled-jobs-restart-at-different-steps`.
