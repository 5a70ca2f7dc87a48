# A job without a claim could not show whether it was the later one

**Found by** a developer (a model), who had stated both as limits.

**How it showed.** On a disk that stalled, or refused even a rename, a new job had left no trace. If it restarted from memory, it stayed off the disk for good. If a paused job woke meanwhile and reported checkpoints, the new one later replaced them.

**Cause.** The job did not remember how it had found the folder.

**Fix.** It does, and the launchers keep a hash of that for the next attempt. It claims later only if nothing has been added, and otherwise goes on without the disk. That left two cases:

- The disk never answered. The launchers now keep that fact too, and the restart is examined like a new job. That is what the first attempt would have got, had the stall ended then.
- The woken job reported within the new one's rename. The new one gave way, but its restart took its own mark for proof of its turn. The mark is now `-pending` until the job has looked again.

**Cost.** Two small allreduces when a job first uses its folder.

**Test.** `restart.owners.LateClaims` and `restart.disk_faults.Claims`.
