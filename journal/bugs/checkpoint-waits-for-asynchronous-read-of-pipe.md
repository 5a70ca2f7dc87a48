# A checkpoint waits for an asynchronous Fortran READ of a pipe

**Found by** an independent tester (a model), part: Fortran fixes.

**How it showed** A program began an asynchronous `READ` of a named pipe. Its checkpoint did not return until the input came.

**Cause** A `WRITE` may be queued behind the `READ`, so the unit is flushed, and `FLUSH` waits for the whole queue.

**Tried and failed** In thought only: leaving out a unit that is busy reading. That would lose a queued `WRITE` in silence. No call
tells what the queue holds, and its private layout differs between versions.

**Test** `restart.fortran_units.*`: `test_an_asynchronous_read_that_may_hide_a_write_ends_the_attempt` and its two neighbours.

**Closed** with an error, since [the queue cannot be read](../output-at-checkpoints.md). After 2 s without input the attempt ends, and the message says to open the unit with
`action="read"`. If the input has come, the unit is left alone. Before, its `FLUSH` dropped what it had read ahead.
