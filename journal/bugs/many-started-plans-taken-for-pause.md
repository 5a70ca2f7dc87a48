# Thousands of started plans were taken for a paused rank

**Found by** an independent tester (a model), part: the core.

**How it showed**. A rank started 4,096 plans on the columns of a 1 GiB array, and computed. The healthy job ended with
"rank 1 on node 0 has been paused for 3s".

**Cause**. The progress thread beats between passes. In one pass each step might stage, pack or copy 256 KiB, with no
bound for all of them together.

**Fix**. The steps share 4 MiB for staging in a pass, and as much for copying. Those that miss their turn go first in the
next.

**Cost**. With over 4 MiB to copy, some steps wait for a later pass. That was not timed.

**Test**. `unit.ManySteps.ShareOnePassOfCopying`.
