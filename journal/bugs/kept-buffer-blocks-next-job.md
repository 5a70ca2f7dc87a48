# With `--port`, a buffer of an earlier job kept the next from starting

**Found by** an independent tester (a model), part: collectives.

**How it showed.** A program kept a result in a `Buffer` and formed a second job, which failed with "Address
already in use".

**Cause.** Every handle shares the session, and the session held the rank's UDP socket.

**Fix.** `leave` and `~Job` put an unbound socket in its place, so that a thread that still polls the
descriptor finds nothing else there.

**Cost.** None.

**Test.** `Startup.AnEndedJobHoldsNoPortThroughItsBuffers` in `tests/system/`.
