# Slurm called an unfinished run COMPLETED

**Found by** an independent tester (a model).

**How it showed.** A model that handles SIGTERM ended at step 17 of 100, and `in_shifts.c` at 40.

**Cause.** The script took the status 0 for a finished run.

**Fix.** It queues itself again if its time limit has stopped the run, and otherwise asks `landfall finished DIR`. It fails once its allocations are used up. Later allocations have `LANDFALL_RERUN`, since the limit may come as the model writes its results.

**Cost.** `landfall` must be on the PATH. A model that ignores the signal and finishes in time goes on from its last checkpoint once more.

**Test.** `launch.until_done.Requeues`.
