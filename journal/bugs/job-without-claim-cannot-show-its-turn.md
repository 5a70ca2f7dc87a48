# A job without a claim could not show whether it was the later one

**Found by** a developer (a model), who had stated both as limits.

**How it showed.** On a disk that refused even a rename, a new job had left no trace. If it restarted from memory, it stayed off the disk for good. If a paused job woke meanwhile and reported checkpoints, the new one later replaced them.

**Cause.** The job did not remember how it had found the folder.

**Fix.** It does, and the launchers keep a hash of that for the next attempt. It claims later only if nothing has been added, and otherwise goes on without the disk.

**Still open.** A job whose disk stalled so that it never saw the folder stays off the disk after a restart from memory.

**Cost.** Two small allreduces when a job first uses its folder.

**Test.** `restart.owners.LateClaims`.
