# A wait for a forked child's store was taken for a deadlock

**Found by** an independent tester (a model), part: fixes to the core.

**How it showed.** A child stored a word of a shared buffer after 7 s, and the job had ended after 3.

**Cause.** The detector knew only the rank's own threads.

**Fix.** A forked child takes a lock on the rank's memory file, which Linux drops when it ends or executes another
program. While one is held, that rank's `wait_until` is not hopeless.

**Cost.** A deadlock in `wait_until` is found only once that rank's forked children have gone.

**Test.** `system.Deadlock.NotUntilAForked`.
