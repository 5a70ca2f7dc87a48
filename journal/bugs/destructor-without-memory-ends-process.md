# With a full heap, the destructors of a job, plan or team ended the process

**Found by** the project itself, by failing each allocation of these destructors and of `Plan::wait` in turn.

**How it showed.** A `std::bad_alloc` that unwound a `Job` or a started plan gave `SIGABRT`, so the program's handler never ran and the
others got `rank_died`. So did the destruction of a few teams or plans. After a `wait` that had no memory even for its error, the next
one blamed a hook that did not exist, or closed the step a second time.

**Cause.** The destructors built their messages on the heap, and a list of retired slots grew in one. `wait` made a new `Error` before it
forgot its closed step.

**Fix.** The messages lie on the stack, and the list has its room when a slot is made. A plan only notes that its wait was cut short, and
asks the job for the cause. `abort` returns even if it cannot tell the launcher.

**Cost.** 32 to 64 bytes for each team or plan.

**What is left.** Closing an unfinished step with blocks for other nodes takes memory. After the job's end the
[16 KiB for errors](one-sided-call-without-memory-hangs-job.md) serve that. A program that fills the heap again before it waits for such a
plan may still get `SIGABRT`. No test shows that: in 15 programs that tried it, with 2 to 40 nodes and both drivers, the wait threw.

**Test.** `system.FullHeap`: `WhileItsExceptionUnwinds`, `AfterTheEnd` and `InTheDestructorsOfTeams`.
