# A rank whose last own thread had ended was awaited for ever

**Found by** an independent tester (a model), part: faults.

**How it showed.** The last thread ended by `pthread_exit`, without leaving the job. The others waited without
end.

**Cause.** The progress thread kept the process alive, and went on beating.

**Fix.** With each beat it looks whether the main thread has ended, and if so whether any thread of the
program is left. If none is, a new thread calls `exit(0)`, as the C library would have. So a static `Job`
leaves in order, and any other gives `rank_died`.

**Tried and failed.** Only considered: calling `exit` on the progress thread itself. A static `Job` would then
join its own thread, and the rank would stop beating while it leaves.

**Cost.** One `readlink` for each beat, ten a second.

**Test.** `system.LastThread.*`.
