# With `--timeline`, a survivor whose last thread had ended never exited

**Found by** an independent tester (a model), part: fixes to the core.

**How it showed.** After a failure the rank stayed until its launcher killed it, and lost its buffered output.

**Cause.** The timeline's writer thread kept the process alive. That came with a fix; no release had it.

**Fix.** The writer looks whether the program has ended: see [the crash of the same program](last-thread-after-failure-aborts.md).

**Cost.** With a timeline, four more wake-ups a second.

**Test.** `system.LastThread.ExitsWithATimeline`.
