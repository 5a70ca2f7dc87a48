# A restart left a hole in a `std::ofstream`

**Found by** an independent tester (a model).

**How it showed.** After one kill, a rank's file had 200 of 1,000 steps, and the run exited with 0.

**Cause.** No list of such streams exists, so a checkpoint could not flush them.

**Fix.** The program [registers its files](../output-at-checkpoints.md), and any other refuses the checkpoint.

**Cost.** A line for each file, and a sync at each checkpoint.

**Test.** `restart.registered.Restarts` and `restart.registered.Refusals`.
