# After a failure, a rank whose main thread had ended crashed or never exited

**Found by** an independent tester (a model), part: fixes to the core.

**How it showed.** With a static `Job`, the last thread of a survivor returned. The process died of SIGABRT in its exit
handlers. With `--timeline` it hung, which no release did.

**Cause.** The progress thread ends with the job. If it was the last, the exit handlers ran on it, and it joined itself.
The timeline's new writer outlived it, and did not look whether the program had ended.

**Fix.** The progress thread does not join itself, and the writer looks too.

**Cost.** With a timeline, four more wake-ups a second.

**Test.** `system.LastThread.ExitsAfterAFailure` and `ExitsWithATimeline`.
