# Three waits of start-up still counted a suspension

**Found by** an independent tester (a model), part: fixes to the launcher.

**How it showed.** A job failed on waking if it was suspended as an engine started, just after its launchers had, or while node 0 waited
for the rendezvous name. 0.4.0 has all three.

**Cause.** These had deadlines by the clock. And a launcher excused its own pauses only from after it had taken its first deadline.

**Fix.** The waits count time in short slices, as [the others](suspension-during-join-fails-job.md) do. A launcher excuses pauses from
before its first deadline.

**Left.** A suspension that begins inside a look-up of the name still counts, as a slow name server must.

**Cost.** These waits wake four times a second. With a slow name server, node 0 may give up later than `--startup-timeout`.

**Test.** `launch.rendezvous.Names`, for the name. The other two windows are milliseconds wide and have no test in the project. They were
checked by stopping jobs at those moments: none of 10 failed for the launcher, and 1 of 40 for the engine, on a very busy machine. That one fits
[an engine that the signal missed](engine-gives-up-on-suspended-ranks.md).

A reviewer (a model) then showed that a suspension inside a look-up of the name still counted, 7 times of 7 with slowed look-ups. One look-up
now counts for at most half the time.
