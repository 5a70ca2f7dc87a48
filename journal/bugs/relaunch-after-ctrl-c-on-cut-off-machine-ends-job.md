# A cut-off machine's next launcher ended the job with its forerunner's Ctrl-C

**Found by** an independent tester (a model), part: the launcher's fixes.

**How it showed.** An operator interrupted a stranded launcher, mended the cable, and started it again. The others had been waiting for
it, and failed with "interrupted by SIGINT". 0.4.0 restarted the job.

**Cause.** A launcher that misses others at its end leaves them last words, also if it was itself the one that was away.

**Fix.** A launcher that is interrupted while all others are silent leaves none. One that still hears another does, as SIGINT has then
ended the job on its side of the cut.

**Cost.** Ctrl-C on the last node that is left leaves no word for an absent spare, and the next run then fails, unless the other nodes are
[known to be gone](interrupt-of-last-node-is-hidden-from-absent-spare.md).

**Test.** `network.StrandedLauncher`.
