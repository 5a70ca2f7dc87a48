# A sound machine killed the filter that held the only copy of the results

**Found by** an independent tester (a model).

**How it showed.** In `./model | ./pack` without a folder, the other machine was lost after the model had exited. No result was written.

**Cause.** [The pause of ranks that have left](replaced-rank-overwrites-new-output.md) spared only a program that was still running.

**Fix.** It spares a pipeline too.

**Cost.** A later command, as in `./model && cp`, is still paused and killed. Its input lies in files, and to spare it would let any script write beside its successor.

**Test.** `restart.leavers.LongCuts`.
