# A stalled timeline disk holds a job to ten steps a second

**Open.** No call fails, and no event is lost.

**Found by** an independent tester (a model), part: fixes to the core.

**How it shows.** Two seconds into a freeze of the disk, a job fell from 20,000 steps a second to 10.

**Cause.** Beyond 16 MiB of unwritten events, about 35,000 steps, each step
[waits 0.1 s](timeline-disk-stall-ends-job.md). The manual had said that a stall delays only the file.

**Why it stays.** While a disk takes nothing, a job can only lose events, fill the memory, or slow down. The first two
lose data or end the job. A stall has no bound and every step adds events, so no store of any size avoids that choice. Two ways to put it off
were weighed, and neither was built:

- A backlog in binary holds about eight times as many steps. At 20,000 steps a second that is 14 s, not 2.
- A second file in `TMPDIR` would grow by 10 MB a second for each rank. That folder is often in memory, or on the disk that has stalled. Filling it
  can end this job or another, which is worse than a slow one.

The manual describes the wait.

**Test.** `known.stalled-timeline-slows-steps`, which is expected to fail.
