# A hook that worked in many turns was taken for a deadlock

**Found by** an independent tester (a model), part: fixes to the core.

**How it showed.** A rank in `wait_until` did another library's work in its hook, in turns of 0.1 to 1 s. The job
ended before the last turn set the word.

**Cause.** Only a thread that was in its hook at the moment of a vote counted as live, and the voter never is.

**Fix.** A rank that has spent over half of the time since its last vote in hooks does not stand still.

**Cost.** A real deadlock beside a hook that always takes over 4 ms is not found.

**Test.** `system.Deadlock.NotWhileAHook`.
