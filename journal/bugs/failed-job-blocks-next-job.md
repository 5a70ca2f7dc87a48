# With `--port`, a failed job or a forked child kept the next job from starting

**Found by** an independent tester (a model), part: fixes to the core.

**How it showed.** The second `Job` of a program got "Address already in use".

**Cause.** After a failure the engine stays for a moment, with its ports. A forked child inherited the rank's socket.

**Fix.** With fixed ports `~Job` waits for the engine's exit. A child gives the port up as it is forked.

**Cost.** With `--port`, `~Job` takes up to the silence limit longer after a failure.

**Test.** `Startup.AFailedJobLeavesItsFixedPortsToTheNext` and `AForkedChildHoldsNoPort` in `tests/system/`.
