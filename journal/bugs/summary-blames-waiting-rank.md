# `summary` counted spinning in `wait_until` as computing

**Found by** an independent tester (a model), part: the operator's tools.

**How it showed**. Of two ranks with equal work, the one that waited for the other "computed 170% longer".

**Cause**. Only the wait for a step was taken out of the CPU time.

**Fix**. Every wait of a call is. A loop of the program's own that polls still counts as work.

**Cost**. With `--timeline`, two readings of a clock for each wait.

**Test**. `fit.timeline.Records` (`test_no_wait_as_work`).
