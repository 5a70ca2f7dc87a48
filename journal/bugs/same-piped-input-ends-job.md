# The same input from a slow pipe was called different

**Found by** an independent tester (a model), part: restarts.

**How it showed.** Every launcher had the same 600 KB from a pipe that gave 200 KB/s. When node 0 moved, the
job failed.

**Cause.** The spare waited 1 s for all the bytes, since a longer wait would have counted as silence.

**Fix.** The [check's own thread](input-differs-after-first-mib.md) waits as long as bytes keep coming, and
gives up when none has for `--startup-timeout`.

**Cost.** A spare whose pipe stays open and empty fails the job only after that time.

**Test.** `restart.runs.Inputs`, `test_that_comes_slowly_is_awaited`.
