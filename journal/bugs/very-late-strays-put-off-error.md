# A few datagrams that strayed for over 30 s put off an error by 15 s

**Found by** an independent tester (a model), part: the core under faults.

**How it showed**. With `jitter=36s,reorder=3%`, the error for a pause took 19 s.

**Cause**. A stamp over 30 s behind its sender's newest was taken to have wrapped, so the stray counted as in order,
and as a queue of 30 s.

**Fix**. A stamp can have wrapped only if its sender has not been heard for half an hour.

**Cost**. Reading the change shows none.

**Test**. `unit.LeaseOfNode.TellsAVeryLateStrayFromAStampThatHasWrapped`.
