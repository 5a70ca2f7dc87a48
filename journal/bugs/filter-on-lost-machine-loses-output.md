# A filter on a lost machine loses output from before a confirmed checkpoint

**Open.** No fix is possible from outside the filter.

**Found by** a developer (a model).

**How it shows.** A rank runs as `./model | gzip`. Its machine is lost after a checkpoint, and the lines that `gzip` held are in no file. No restart repeats them.

**Cause.** The checkpoint hands them to the pipe, and no call makes another program write what it has read.

**Why no fix is possible.** The checkpoint could wait until the pipe is empty, but the lines are then only in the filter's memory. To wait for the filter's output would never end for `sort`, which writes nothing before its input ends, or for a `grep` that has nothing to say.
To repeat the bytes to the next attempt's filter would double those that the first has written, and nothing tells which those are.

**Test.** The expected failure `known.filter-on-lost-machine-loses-output`.
