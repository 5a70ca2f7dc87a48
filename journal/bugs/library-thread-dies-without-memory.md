# The library's thread crashed a rank that had no memory left

**Found by** the project itself, in the search for [another crash](early-blocks-crash-rank-without-memory.md).

**How it showed.** With 48 KiB left, a rank between calls died of `std::bad_alloc` in one run of sixteen.

**Cause.** Nothing caught it in the thread that works while no caller waits.

**Fix.** The rank aborts the job with that reason, as it does within a call, so every rank gets an error. The thread keeps the
rank's lock until the job is over, so that no caller goes on from half a pass.

**Tried and failed.** That alone still crashed: both of the library's threads allocated a list of descriptors for each sleep.
It now lies on the stack.

**Cost.** The job still ends. The threads that watch the engine and write the timeline catch nothing. They allocate only
once the job or the disk fails, or the main thread has ended.

**Test.** `LibrarysThread.EndsTheJobIfItHasNoMemory`, under both MPIs.
