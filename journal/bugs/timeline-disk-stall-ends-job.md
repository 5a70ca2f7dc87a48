# A stall of the timeline's disk ended a healthy job

**Found by** an independent tester (a model), part: the operator's tools.

**How it showed**. With the disk frozen for 7 s, the job ended after 3 s and blamed the network.

**Cause**. The rank wrote with its lock held, so it answered no datagram. It also wrote before it threw an
error.

**Fix**. A thread of its own writes. A step waits for it 100 ms at most, and then no more until the disk is
quick again. Beyond 16 MiB of backlog every step waits that long, which bounds the growth. Only `leave` waits
for everything.

**Cost**. A thread, with `--timeline`.

**Test**. `fit.timeline.StalledDisk`.
