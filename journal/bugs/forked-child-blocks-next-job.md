# With `--port`, a forked child kept the next job from starting

**Found by** an independent tester (a model), part: fixes to the core.

**How it showed.** The second job of a program failed with "Address already in use".

**Cause.** A child that was forked during the first job inherited the rank's UDP socket.

**Fix.** That of [the failed job's port](failed-job-blocks-next-job.md).

**Cost.** A little work in each fork, whose child gives up the rank's port.

**Test.** `system.Startup` (`AForkedChildHoldsNoPort`).
