# A run began afresh after a purge of old files

**Found by** an independent tester (a model), part: the operator's tools.

**How it showed.** A purge took the checkpoints of a resting run. The next shift began at step 0, and ended as usual.

**Cause.** The only witness of a lost checkpoint was the empty file `was-whole`, which is older than any of them.

**Fix.** The job's `was-whole` is a folder. Readers only ever looked for its name, so older releases take it too.

**Cost.** It needs a block, once. A purge that also takes empty folders still hides the loss, and so does one of a folder that an earlier release began.

**Test.** `restart.upkeep.Folders`.
