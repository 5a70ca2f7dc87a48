# The example's checkpoint on disk was empty after a power cut

**Found by** an independent tester (a model), part: the operator's tools.

**How it showed**. A copy of an ext4 image, taken 8 s after a checkpoint, had a `latest` that named empty
files. Every restart failed with "iostream error".

**Cause**. `examples/checkpoint_restart.cpp` never called `fsync`, and the rename reached the disk before the
data.

**Fix**. Each file and its folder are forced to the disk before the barrier or the rename that makes them
count, and the folder again after it. Errors name the file. The files' format is unchanged.

**Cost**. A few `fsync` calls for each checkpoint.

**Test**. `launch.whole_jobs.Example` checks the order of the calls, and `example.checkpoint_restart` the
error.
