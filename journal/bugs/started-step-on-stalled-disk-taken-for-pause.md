# A started step on a mapped file was taken for a paused rank when the disk stalled

**Found by** an independent tester (a model), part: the core.

**How it showed**. A plan received into a mapped file, whose disk stalled for 5 s. The job ended with "rank 1 on node 1
has been paused for 3s", though its program ran throughout. A blocking call waited and succeeded.

**Cause**. One thread both beat and moved the steps that no caller waited for, so a page fault there stopped the beats.

**Fix**. A second thread beats and watches the engine, and does nothing else.

**Cost**. One more thread in each rank, which wakes ten times a second.

**Test**. `system.HeldUp.InTheBackground`.
