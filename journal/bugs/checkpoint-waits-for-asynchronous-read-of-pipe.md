# A checkpoint waits for an asynchronous Fortran READ of a pipe

**Open.** Only if the unit may also be written. With `action="read"` it is left alone.

**Found by** an independent tester (a model), part: Fortran fixes.

**How it showed** A program began an asynchronous `READ` of a named pipe. Its checkpoint did not return until the input came.

**Cause** A `WRITE` may be queued behind the `READ`, so the unit is flushed, and `FLUSH` waits for the whole queue.

**Tried and failed** In thought only: leaving out a unit that is busy reading. That would lose a queued `WRITE` in silence. No call
tells what the queue holds, and its private layout differs between versions.

**Test** The expected failure `known.checkpoint-waits-for-asynchronous-read-of-pipe`.
