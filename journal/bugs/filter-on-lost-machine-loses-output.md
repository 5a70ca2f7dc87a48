# A filter on a lost machine loses output from before a confirmed checkpoint

**Found by** a developer (a model).

**How it shows.** A rank runs as `./model | gzip`. Its machine is lost after a checkpoint, and the lines that `gzip` held are in no file. No restart repeats them.

**Cause.** The checkpoint hands them to the pipe, and no call makes another program write what it has read.

**Why no fix is possible.** The checkpoint could wait until the pipe is empty, but the lines are then only in the filter's memory. To wait for the filter's output would never end for `sort`, which writes nothing before its input ends, or for a `grep` that has nothing to say.
To repeat the bytes to the next attempt's filter would double those that the first has written, and nothing tells which those are.

**Closed.** Standard output is a log, and results belong in a registered file. It is [a rule of the manual](../../docs/output.md#standard-output).

**Test.** `restart.registered.Restarts`, for the remedy.
